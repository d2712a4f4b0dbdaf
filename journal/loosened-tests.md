# Making loosened tests strict again

**The problem.** A reading of the history found tests and rules of the oracle that had become laxer, some in commits about other things. A model that had written none of them judged each.

## The oracle

**`History.leastThatMayReplace`.** A write that is acknowledged as already replaced needs another that could follow it. Since 075d6374, if a lower plain version had the same clock, any later write counted, whatever its condition.

| option | verdict |
| --- | --- |
| Remove the exception | Wrong. Of two overlapping puts with one clock, an update may read the lower. The order higher, lower, update explains every answer. |
| Ask that the later write may follow this one or the tied one, and that the tied one may be the later of the two | Chosen. `TiedWritesTest` has that history, and three that the exception had excused. |

**072cc603, read again.** Its `<=` is right: a write's end takes a moment of its own, and a read takes the latest. Its filter for searches only removes choices. But it held only reads to the rule. An old put that was stored again above an acknowledged delete could still explain a 409, or be what an update built on. Both now fail, with a case each in `ReplacedWritesTest`.

Still lax: a stored version that no answer rests on, and conditions on an id after an override.

## Mutants

Two had been deleted because they survived. Both rules are needed, and the seeds seldom reach the case.

| mutant | the history that catches it |
| --- | --- |
| `refused-condition-is-not-decided` | An update is stranded on one replica, and a noop with a higher ballot on another. A 409 rests on the update. The noop then brings back the version that the 409 said was replaced. |
| `lineage-is-listed-unfenced` | Only one coordinator hears of a join, and reports it done. Another then acknowledges a takedown in one member alone. |

Ten others, and one patch of the checker, no longer applied, and were refitted. `MutantsTest` now fails when one does not apply.

## Other tests

| test | what was lost | now |
| --- | --- | --- |
| `aMillionNumbersLeaveNoTrace` | It cut the ended lineages and the unpurged shards out of the catalog before measuring it, so either could have grown with the shards, or never been cleared. | The nodes purge, and that record must go by itself. An ended lineage has to stay, for restores, and may take under 40 bytes. |
| `CollectionsTest` | The join came before the writer began, so no write met its new view. | The join waits for the writer's first put. |
| The checker's searches | None used the default `track_total_hits`. | With `--totals` most do, and must be exact. None matches 10,000 documents, so small limits stand in for reaching it. |
| `LeadershipTest` | A read had only to lie between two commits, since a command may be applied twice. | It sends a command whose second time changes nothing, and every node must read exactly the committed groups. |
| The sweep of limits | Takedowns went to one index 50 at a time. | They take the indices in turn, as puts do. |
| `SmallHeapTest`, `TestIndex.await` | `HangWatch` left out waits for a processor, without bound. | It is deleted, and the limits are by the clock again. Each job has cores of its own. |
| `SearchLimitsTest` | Its stopwatch left out collections and system calls. | It shows at least the clock's time, less what the search threads waited for a processor. On idle cores that is the old test. |
| `RoutingTest` | A share of 0.2 became 0.15. | 0.2, after [a fix](bugs/a-relay-that-is-well-again-waits-out-its-old-turns.md). |
| `CallTest` | The stalled calls were 1 s old. | They are a quarter past their usual time. New ones [must not count](chance-silence.md). |
| `Served.quickRefusal` | The first two tries had no bound. | Every try has twice the warm bound, about the old 200 ms. |
| `DiskFaultSweepTest` | Any failure of the last read was retried. | Only one during which the disk failed a call. |
| `DisksTest` | The scene with an empty third controller was avoided. | It has a case of its own. |
| `LineageDriver` | Every deletion passed `separate`. | About half do. |
| `HangUpTest` | No rival put came before 1.5 s. | Rivals come from before the head on. |
| The checker's runs | None passed `--lineages` or `--reindex`. | Three more runs pass both, and `--totals`. |
| Seeds that had failed | They lay outside `SeedsTest`. | It runs all seven. Their runs shift with the code, so the scripted tests are what holds each cause. |

**Still as they were.** The system tests marked `quick` run their nodes without the optimizing compiler. `SlowAnswersTest` is judged with the reads that must store a version again.

## Mistakes in the checks themselves

- **The model of Raft** deposed only a leader that was stopped or isolated, which failed `COLLECTIONS` seed 5004605. One-way cuts and partitions now count too (`RaftModelTest`). A follower that reaches a majority, but not the leader, still hears commits.
- **The checker's rule for joins** let a takedown that was sent after a refusal explain it. It now goes by the refusal's answer.
- **`rebuild_lost_node`**, straight after `drain`, waited in vain for a receipt to say `erased`. Seven shards had moved to the victim 2 s after the checker had read the placement, so the receipt rightly waited for that node. The checker now reads it again around the kill.

## Racing operators

`RacingOperatorsTest` first demanded that the name end on one index. Its first run showed that two swaps from one index both get 200, and [leave the alias on two](bugs/racing-operators-leave-an-alias-stuck-on-two-indices.md). That has a case of its own. The race now asks that some index of the name has every write, and follows the recipe once more if there is only one.

## A second reading

A model that had written none of them read the changes to these tests since 62b7a7fa.

| test | verdict |
| --- | --- |
| `LeadershipTest`, `SearchThreadsStopwatch`, `CallTest`, `DiskFaultSweepTest`, `LineageCheck`, `Served.quickRefusal` | Stricter, as described above. |
| `AbsentHolder` | As strict. Only a placement that was seen adds a shard to the node's, and its receipts must then wait. |
| `SimCluster.canVote` | As strict. It changes the world, and no rule of the oracle. |
| `OperatorRace` | Still lax. Made to demand one index, it failed 6 of 12 seeds, and showed [two ways](bugs/racing-operators-leave-an-alias-stuck-on-two-indices.md) to leave the alias on two. The demand can return once the second is fixed. |
| `mappings/types.txt` | As strict: the same hits and values, and now their cursors too. |
| `SwapModel`, `SwapSequencesTest`, `PromisedRequests`, `ModelCluster` | As strict, and the old seeds draw the same steps. The sequences never demand that a trade pass, but `CopyHistoryTest` does. |
| `RandomOperatorTest` | Its old cases are as strict. The one with trades excuses a delete whose id an unrelated index of the alias has. |
| `CopyHistoryTest` | Stricter. But its merge of a rollover now makes both copies before either swap, and no longer the second copy after the first swap. |
| `AliasMoveTakedownsTest`, `RestoredRelativesTest` | Stricter. The cases that were expected to fail assert the same, and must pass. |
| `ErasureAmongIndicesTest` | As strict. The wait that it dropped was for the very suspicion that was the bug. |
| `ErasureTest` | As strict: the same precondition and checks, on twice the documents. |

`DamagedSegmentsTest` once waited in vain for all six shards to need an override. A flush had fallen between its first puts, so one node's damaged segment had only two shards, and the others needed none. Those puts are now part of its bulk, and what it demands after the damage is unchanged.
