# A restart reopened receipts after an index was deleted

**Found by** the stress tester, a model: 300 receipts said `erased`, and a few seconds after a full restart none did.

**Cause.** A disk may be from before a purge, and its log need not show that. So at each start the controllers made the node a former holder of all that it had ever purged. Until it had purged again, the receipts of every lineage that had ever changed showed `erased` as null. If it died first, they waited for it. So did new receipts of shards that had moved away from it. No receipt said `erased` too early.

**Fix.** `Boot.traces` names the shards of which the starting disk may have text, and only those are suspected. They are the shards of its segments, of the frames in its log, and of deleted indices whose folders it could not remove.
A purge's report that is still on its way no longer clears a disk that has started since with such traces.

| not chosen | why |
| --- | --- |
| Name only the shards that have folders. | A start removes a deleted index's folder before it asks for a boot number. On the old disk below, only the log then had the text. |
| Suspect only a disk whose log ends before its last report. | A copy from just before the purge can pass for current, and an empty disk would be suspected. |
| Keep the deleted index's `Remains`. | Its own lineage would still be reopened. |

On three real nodes, with 10 receipts in a lineage that had lost an index, one run each:

| receipts that say `erased` | before | after |
| --- | --- | --- |
| A node restarts, and is killed once it has its boot number. | 0 | 10 |
| The same, on a copy of its disk from before the deletion | 0 | 0, and 10 once it has run |
| All three restart. | 10 | 10 |

So the tester's own scene did not repeat: these small nodes had purged again before a receipt could be read.

**After a power cut.** Any bytes outside a sound frame at first made a node suspect of everything. Now a start cuts a torn frame off, which no reader could use, and zeros count as no text. That costs one fsync in such a start.
`aTornFrameWhichMayBeAnyShardsIsCutOffAndHoldsUpNothing` and `norDoTheZerosThatAPowerCutLeaves` failed first.
They replace a test that appended three zeros and expected the wait. `orIfOnlyItsDamagedFramesHaveIt` now demands that wait, of a disk that really is old.

**Later.** A closed receipt [now stays closed](../stored-erasure.md) whatever a node starts on (`aClosedReceiptStaysSoWhenANodeStartsOnADamagedLog`). What follows only makes new receipts wait.

**Still open.** A node with a damaged frame that is not all zeros, or the folder of an unknown index, cannot tell and is suspected as before. A damaged segment makes it suspect for that index.
Damage cannot be cut off too: a start that then crashed would leave a log that looks whole beside an index that has more. To date a damaged file against the purge, both `Purged` and `Boot` would have to carry the log's beginning. That was not built.
`norDoesADamagedFrameThatWasWrittenAfterThePurge` is expected to fail.

**Cost.** A component of `Boot`, from feature version 6, and one more listing of each index's folder at a start.

**Tests.** `ErasureAmongIndicesTest` restarts a node on its own disk, an empty one, an old one, an old log, a torn one and a damaged one. Also `IndexRouterTest.aStartFindsTracesOfADroppedShardUntilItHasBeenErased` and `FormerHoldersTest`.

`norDoesOneThatHadPurgedItAndDiesAsItRestarts` was marked `@KnownBug`, and no fix could have passed it. It waited for the node to be suspected, and after the deletion a replica of the lineage moved to that very node, so the receipt was right to wait. It now chooses its node after the moves, and waits for its boot.
