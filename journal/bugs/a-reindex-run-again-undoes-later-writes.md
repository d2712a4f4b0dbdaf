# A reindex run again undoes later writes

**Found by** a design review by a model, and then shown on three nodes. Its case is `a-reindex-run-again-undoes-later-writes`.

After a forced swap, or one to a third index and back, the first reindex got 200 again and undid a redaction.

**Cause.** The one origin was overwritten, or never advanced.

**Fix.** Every pass retires its source, which then cannot be copied into a relative in service. See [the record of copies](../record-of-copies.md).

**Test.** `RandomOperatorTest`, `CopyHistoryTest.noCopyUndoesWritesToItsSource`.
