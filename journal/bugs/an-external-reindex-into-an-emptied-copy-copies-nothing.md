# An external reindex into an emptied copy copies nothing

**Found by** a tester, a model. Case: `an-external-reindex-into-an-emptied-copy-copies-nothing-and-the-swap-loses-all`.

**How it showed.** A copy made with `version_type=external` and `conflicts=proceed` was emptied and made again. Every document was a conflict with its own deletion record. The swap got 200, and served none.

**Cause.** A conflict that the request had asked for never kept a reindex from ending well. The swap then looked only at recent writes.

**Fix.** It does so if a client had deleted the id in the target before the reindex began. The swap is refused until a reindex brings the document.

**Rejected.** Replacing the record all the same: it may be a feed's newer delete, which `version_type=external` promises to keep.

**Cost.** The swap is refused after such a newer delete too, unless the source has it as well.

**Test.** `ExternalVersionsTest.anExternalReindexThatAnEmptiedCopyTurnsAwayHasNotEndedWell`.
