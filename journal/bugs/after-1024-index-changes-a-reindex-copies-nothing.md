# After 1,024 changes of any index, a reindex copies nothing

**Found by** a tester, a model. Case: `after-1024-index-changes-a-reindex-copies-nothing-and-the-swap-loses-all`.

**How it showed.** A trial copy was emptied while a replica was away. A reindex 1,024 views later counted every document as a noop, and the swap served none.

**Cause.** A write id has 10 bits of the revision at which the write began, and the version's view supplied the rest. [The copier's own read](a-reindex-takes-its-own-read-for-a-clients-write.md) raised that view, so an old delete seemed to have begun during the reindex.

**Fix.** A reader that stores a version again notes by how many views it has raised it, in the ballot's unique number (`Version.rewrittenUnder`). The revision is worked out from the view before that.

**Rejected.** Doubting every version with a ballot once the cluster has had 1,024 views: each update during a backfill would be a conflict. More bits, which only make it rarer.

**Cost.** None in space or messages. What a reader of an earlier release stored again has no such note. That is from before the upgrade, and so before any reindex that goes by write ids.

**Test.** `StoredAgainTest.norWhenTheRevisionInTheWriteIdHasComeRoundAgain`.
