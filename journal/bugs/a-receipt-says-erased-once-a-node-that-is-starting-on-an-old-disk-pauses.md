# A receipt said `erased` once a node that was starting on an old disk paused

**Found by** a tester, a model. The case has this file's name.

**How it showed.** A drained node started on a copy of its disk from before, and was paused while it read its log. The receipt that had waited for it closed.

**Cause.** The wait lasted only while the node was up, and only its `Boot` put it in the ledger.

**Fix.** When a node falls silent before it has a boot number, the leader makes it a former holder of all that it once purged, by the `Suspect` that 0.6 knows too. The status goes on naming those shards until that is committed. The node's next start or `override wiped` ends the wait.

**Limit.** If every controller restarts in the seconds between the node's last heartbeat and that command, the start is forgotten.

**Cost.** Receipts wait for a node that died in its start, as for any absent holder.

**Test.** `ErasureRulesTest.andIfItThenFallsSilentUntilItsDiskIsWiped`.
