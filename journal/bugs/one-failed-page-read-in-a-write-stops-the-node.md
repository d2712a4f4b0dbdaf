# One failed page read in a write stopped the node

Case: `one-failed-page-read-in-a-write-stops-the-node`, by a storage tester and again by the core tester, both models.

**How it showed.** A write looks up the version that it replaces. If the disk did not deliver that page, the node exited. One takedown during 2 s of
read errors was enough. Our own first case, with puts alone, missed it, since a put's earlier look-up fails first.

**Cause.** The JVM reports a failed read of a mapping as an `InternalError`, and replication stops the node for any `Error`. Only some of the store's calls turned it into an exception.

**Fix.** `Workers`, which runs all of the store's calls, does. The call is made again, and the shard's files are verified, as after any failed read.

That was not enough. The JVM delivered the error a little late, so it could strike outside any handler, or in the middle of a change to the index.
[Now no file is mapped](../owned-memory.md), so a failed read is an ordinary exception at the call, and the handlers are gone.

**Test.** `ReadErrorTest`, `DiskFaultSweepTest`, whose faults now reach every read, and `SearchSchedulerTest.aLateReportOfAnUnreadablePageDoesNotStopTheNode`.
