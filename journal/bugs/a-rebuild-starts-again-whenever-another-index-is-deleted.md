# A rebuild started again whenever another index was deleted

**Found by** an outside tester, a model (case `a-rebuild-starts-again-whenever-another-index-is-deleted`). With an empty index deleted every 2 s, a node on an empty disk threw its copy of 535 MB away up to 19 times in 75 s, and did not recover.

**Cause.** A duty covers the shards of every index in its group. Its copy [outlasted a new view](a-rebuild-never-ends-while-another-indexs-aliases-keep-changing.md) only if all of those were still there. A move went by the same test.

**Fix.** The copy goes on unless its present step works on a deleted shard. Such a step is closed at once, as before, so that no text reaches the disk after a purge. A later question that names a deleted shard ends the copy, and the next duty goes on from the shards that are done.
A comparison of many pages used to name all the shards that were left. It now names only the one that it reads, so it outlasts a deletion too. The case recovers in 9 s.

Leaving the deleted shards out of each question was rejected: a scan that had lost its first shard would have gone on in the middle of the next.

**Tests.** `SeveralSendersTest.theCopyDoesNotBeginAgainWhenOtherCollectionsAreDeleted` and `aShardThatIsDeletedOnItsWayIsNeverPutInPlace`.
