# A recovery spent its room for erasure, and a waiting move took no takedowns

Cases: `a-recovery-beside-an-absent-peer-spends-its-room-for-erasure`, by the fixer of recoveries, a model, from a known issue,
and `a-rebuilt-replica-streams-shards-into-its-room-for-erasure`, by the core tester, a model. The fixer showed the other two ways below in a simulated world only.

**How it showed.** A node whose disk was too small restarted while a peer was away, or was rebuilt from nothing. It filled its disk to the floor and still did not recover.
The text of later takedowns stayed in its files. No receipt said `erased`, and health was yellow.

**Cause.** Four ways round the same rule.

- A recovery went down to the floor the moment a peer did not serve, as in any restart, whether or not that would let it finish.
- Each restart might take another eighth of the room, likewise.
- `FileCopy` did not ask for room at all in a recovery.
- A move waited for room in a place of its own, where it took no removals.

**Fix.** Every pull asks its `Room`, and waits there.

- A recovery gets part of the room for erasure only from its `Overdraft`. That first adds up what is missing (`Shortfall`), and grants nothing unless it all fits. One recovery of a node has a grant at a time.
- It gets more than an eighth only once its shards have lacked two serving peers for 30 s.
- Files are copied only while the rest of them fits. Otherwise the copy is discarded, and the shard is compared.

**Cost.** All of it falls on a node that is down to its room for erasure. If a peer dies, the shards wait some 37 s for that node's vote, where it was 7 s.
What is missing is fetched twice, and a node that stays stuck spends up to a tenth of its time counting again.
Documents count at their own size, so a recovery that would have fitted only by compression now waits for its peer or for more disk. No format or message changed.

**Still open.** A copy that does fit above the floor, and that its shards have needed for 30 s, still takes the room: they could confirm no takedown without it.
So does one whose index turns out larger than its documents. It may then be unable to erase until it gets more disk. Its receipts stay open, and health is yellow.
That breaks the promise of erasure in time, and refusing the room would break the promise that writes go on with one replica down. To keep both, an erasure would have to need less than a copy of its segment.
`SmallDiskTest.aRecoveryThatItsShardsNeedLeavesRoomToErase` shows the room being spent, and is marked `@KnownBug`. Its index is a model, so it does not run the erasure.

**A trial of smaller segments.** The recovery could first have the store halve its largest segments, which frees half a segment of that room. But halves repeat each other's dictionaries. We wrote the same 11,300 real documents into a real store, in ever more segments:

| largest segment, MB | all segments, MB | growth by that halving |
| --- | --- | --- |
| 33.0 | 66.1 | |
| 16.7 | 66.3 | 0.2% |
| 8.9 | 67.2 | 1.4% |
| 4.9 | 69.2 | 2.9% |

A segment on a full disk is at most a 30th of it. So a disk that its own data has filled has some 30 or more, and all must be halved. At 1.4% that costs 0.4 of a segment to free 0.5. Larger segments grow less, but a disk of 1 TB has 300 of them.
The node would also rewrite all that it holds while its shards confirm no takedown. So it was not built. It would help where another program has filled the disk.

**Two more cures, judged by reading and not built.**

| cure | against it |
| --- | --- |
| The replica serves again without the puts, under a mark that it makes against itself. | It cannot tell puts that it never had from those that an old disk has lost. So it would vote before it has caught up, against promise 6. A mark also names two holders, and only one is there. |
| Once both peers serve again, it deletes a segment that it cannot rewrite, as if damaged. | The text would go, but so would the third copy of every shard in that segment, which then has no room to recover. The receipts would still wait for it. |

**Tests.** In `SmallDiskTest`, these failed first: `aRecoveryThatCannotFinishWhileAPeerIsAwayKeepsItsRoomForErasure`, which now watches for 300 s instead of 30,
`aRecoveringReplicaKeepsItsRoomForErasureWhileAPeerRestarts`, `aRestartTakesNothingOfTheRoomForErasureIfThatWouldNotEndTheRecovery`, `anEmptyReplicaCopiesNoFilesIntoItsRoomForErasure`
and `aMoveThatWaitsForRoomStillTakesTakedowns`. The mutants `move-takes-the-reserve` and `catching-up-takes-the-reserve` were rewritten for the new code.
