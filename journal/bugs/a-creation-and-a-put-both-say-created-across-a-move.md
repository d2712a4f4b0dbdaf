# A creation and a put both said `created`, across a move

**Found** by seed 463 of the simulation's first run with a beat, though the beat had no part in it.

1. A creation gets its ballot, and its store is lost.
2. A plain put overtakes it at B and C, and says `created`.
3. C's seat moves to D. The creation renews its ballot, and D asks C whether that had a rival. C looks only at its promises, and a plain put claims none.
4. A and D confirm the creation. Both count as witnesses that nobody overtook it, and it says `created` too.

The stored document was the put's, as it should be. Only the creation's answer was wrong.

**The kind.** A witness must remember every claim since the write's own, and confirming the stamp was taken to show that. A predecessor's word lets a new member confirm without it.

**The fix.** The predecessor now also looks at its claims on the occupant, by the rule by which it would report a rival. The creation then gets 500, as it does with no move.
`BallotRulesTest#norACreationThatAPutOvertookAtItsPredecessor` failed before.
