# A swap undoes a write that got 500 before the reindex and was then read

**Found by** a tester, a model. Its case is `a-swap-undoes-a-write-that-got-500-before-the-reindex-and-was-then-read`.

Three writes sat on a replica that was away during the reindex. Reads showed them later, and the swap undid them.

**Cause.** They spread with their old stamps.

**Fix.** A source's replicas level before the walk, or else the catch-up compares everything. See [the record of copies](../record-of-copies.md).

**Test.** `SwapsTest.aWriteThatSatOnAPausedReplicaDuringTheReindexIsCarriedOver`.
