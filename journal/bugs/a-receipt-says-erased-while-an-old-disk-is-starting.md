# A receipt said `erased` while a node was starting on an old disk

**Found by** a model, as a lead from reading. The fixer of erasure, a model, showed it on real nodes.

**How it showed.** A drained node had cleared its disk. It was started on a copy from before, and that disk stalled as the log was read. Health listed the node as up.
A document was then taken down, and its receipt said `erased`, with the text in that node's log.

**Cause.** Only a node's `Boot` makes it a former holder again, and that comes after it has opened its index and replayed its log. On a large node this takes minutes.

**Fix.** A heartbeat already says whether its process has a boot number. For a data node that is up and has none, the status now names the shards that it once purged, and the `Registrar` closes no receipt that they could concern.
It reads the status before the former holders, so no start falls between the two.

| not chosen | why |
| --- | --- |
| Suspect each node as soon as it joins. | Every restart would [reopen receipts](a-restart-reopens-receipts-after-an-index-was-deleted.md) again. |
| Go on waiting if the node dies before its `Boot`. | Only the controllers' memory would have that wait, so `override wiped` could not end it. |

**Limit.** Nothing can know of an old disk until its node is heard from, and a status may be a second old. A node that falls silent before its `Boot` [is now waited for too](a-receipt-says-erased-once-a-node-that-is-starting-on-an-old-disk-pauses.md).
A receipt that was closed before the disk was put back keeps its time: that disk was a copy, which erasure does not cover.

**Cost.** Receipts of shards that a node once held wait for its start. A round fetches the status again, once a second at most. The status has one more optional component.

**Tests.** `ErasureRulesTest.itIsWaitedForWhileItIsStillReadingThatDisk` and `ErasureAmongIndicesTest.soItDoesWhileItIsStartingOnThatDisk` failed first. On real nodes, one run each, the receipt was early before the fix and waited after it.
