# The Java client's bulks failed behind an nginx that forwards `Connection`

**Found by** a tester of the fixes, a model. Its case is `java-bulks-time-out-behind-an-nginx-that-forwards-connection`.

**How it showed.** 32 of 40 bulks got no answer, and nginx logged 102 as their status.

**Cause.** The client asked for interim answers by an option of `Connection`, on the wrong guess that no proxy passes those on.

**Fix.** It asks by `Quillstone-Progress`, which names its own address and port. A node sends a 102 only if the connection comes from there. Behind a proxy or address translation, the news [comes as a refusal](a-java-bulk-behind-a-proxy-times-out-while-queued.md).

**Test.** `SlowWriteTest.aBulkThatWaitsForRoomHearsOfOtherClientsProgressOnlyIfItAsks`.
