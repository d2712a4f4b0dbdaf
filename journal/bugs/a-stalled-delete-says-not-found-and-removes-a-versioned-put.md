# A stalled delete said `not_found`, and removed a versioned put (fixed)

**Found by** `OVERRIDE` seed 69000231, as `EXISTENCE_CHANGES_ONCE`, among 1,000 fresh seeds.

**How it showed.** While an override had left a copy out, a plain delete read that its id was absent, and its stores were lost for 100 ms. A put with an external version was stored and answered `created`. The delete then arrived, won, and was answered `not_found`.

**Cause.** [The claims](../exact-existence.md) knew that a number can put a write above one that begins later. So can an epoch: while a copy is left out, plain writes have a later one than versioned writes. The delete changed nothing and had no number, so nobody noted it.
Scripting it showed two more. A stalled put said `updated` of an id that a versioned delete had emptied. And a stalled versioned put said `created`, as if its number put it last, though a plain delete that had said `not_found` outranked it.

**Fix.** Claims compare a `Rank`, the epoch and the number, wherever they compared numbers. A replica takes the epoch from its own view of the group, so no message changed. Where it cannot know a rival's epoch, it reports the rival if either order would.

**Tests.** `OverrideRulesTest.aStalledDeleteThatOutranksALaterVersionedPutDoesNotSayThatItFoundNothing`, and the two after it.
