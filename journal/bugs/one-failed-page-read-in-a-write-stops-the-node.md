# One failed page read in a write stopped the node

Case: `one-failed-page-read-in-a-write-stops-the-node`, by a storage tester and again by the core tester, both models.

**How it showed.** A write looks up the version that it replaces. If the disk did not deliver that page, the node exited. One takedown during 2 s of
read errors was enough. Our own first case, with puts alone, missed it, since a put's earlier look-up fails first.

**Cause.** The JVM reports a failed read of a mapping as an `InternalError`, and replication stops the node for any `Error`. Only some of the store's calls turned it into an exception.

**Fix.** `Workers`, which runs all of the store's calls, does. The call is made again, and the shard's files are verified, as after any failed read.

**Still open.** The JVM delivers the error a little late, so it can still strike outside any handler, or in the middle of a change to the index. The tester saw that once in a search
thread. The node then stops, and loses nothing. Crashes of the JVM itself have [their own fix](searches-that-meet-a-read-error-crash-every-jvm.md).
A node that has exited does not recover by itself, as is promised after read errors. Catching the error everywhere is no fix, since it may have cut any step short.
`SearchSchedulerTest.aLateReportOfAnUnreadablePageDoesNotStopTheNode` is marked `@KnownBug`. It throws the error itself, since the JVM's cannot be timed.

**Cost.** None.

**Test.** `ReadErrorTest.aMappedPageThatIsNotDeliveredFailsAWriteAsAnyReadErrorDoes` fails without the fix, unless the scrubber sets the file aside first. `WorkersTest` has no such race.
