# A trimmed copy that was reindexed again cannot be swapped in

**Fixed.** Found by a tester, a model. Its case has the same name.

**How it showed.** After a reindex with `_source`, a put and the same reindex again, the swap got 400. Nothing is lost. The way on is a reindex into a new index, with the writes stopped.

**Cause.** `Comparison` used to take a version from the last reindex's view for that reindex's work. [A noop looks the same](a-swap-undoes-a-noop.md), so the exemption was removed.

**Rejected, by reading.** Bringing it back for puts alone: a noop would hide a redaction that the second reindex did not select. Accepting a copy that is a part of the original: a put that only adds a field would be lost. Exempting a version that is marked as no noop (`Version.isMereCopy`): a read that stores it again keeps the mark and raises the view, so the first reindex's work could pass for the second's.

**Fix.** A version now tells the view in which it was stored before any read. So a mere copy from the latest reindex's view stands for an original from before that view (`Comparison.isLatestReindexes`). That holds only if no earlier reindex can still have been running, which the edge records (`Copy.serial`). After one that did not end well, the swap is refused as before.

**Tests.** `StoredAgainTest.aTrimmedCopyIsSwappedInOnceItIsReindexedAgain`, and the two after it for what must still be refused.

**Cost.** Two bytes for each edge.
