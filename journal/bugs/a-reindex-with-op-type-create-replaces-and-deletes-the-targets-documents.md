# A reindex with `op_type: create` replaces and deletes the target's documents

**Found by** an outside tester, a model. Its case is `a-reindex-with-op-type-create-replaces-and-deletes-the-targets-documents`.

With external versions in the source, the target's documents were replaced and deleted.

**Cause.** A write could not have both a condition and a version, so the copier dropped the condition.

**Fix.** `Condition.Copies` goes with either. See [the record of copies](../record-of-copies.md).

**Test.** `SwapsTest.aHigherExternalVersionGetsNoCopyPastItsCondition`.
