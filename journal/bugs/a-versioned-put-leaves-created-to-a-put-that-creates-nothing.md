# A versioned put left `created` to a put that created nothing (fixed)

**Found by** `SMALL` seed 13020, as `EXISTENCE_CHANGES_ONCE`. Every put of a new id said `updated`.

1. A plain put of the id is stored at B alone, and stalls.
2. A put with an external version reads at A and C that the id is absent. It overtakes the first, and stalls too.
3. Another plain put reads the first at B, overtakes the second, and rightly says `updated`.
4. The second is told that the third is its rival, and leaves `created` to it. The first leaves it to the second.

The stored document was the versioned put's, as it should be. Only that put's answer was wrong.

**The kind.** A write may leave its change only to a rival that claims it. [An earlier fix](overtaken-writes-get-500-or-no-credit-while-a-replica-is-away.md#nobody-said-created) ruled out a rival that merely keeps what the write leaves, but not where the write's number or epoch ranks it above that rival. The rule is the same for deletes and `deleted`.

**The fix.** Such a write is no rival, whatever the ranks, so the versioned put says `created`. A 500 would have been true too, but tells the client less.

**Test.** `OvertakenWritesTest#aVersionedPutDoesNotLeaveItsCreationToAPutThatCreatesNothing` failed before. Its first draft passed: the third put overtakes only if the second's lease has run out.
