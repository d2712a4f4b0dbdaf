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

Ten others, and one patch of the checker, no longer applied, and were refitted. Nothing in `bin/test` notices that.

## Other tests

| test | what was lost | now |
| --- | --- | --- |
| `aMillionNumbersLeaveNoTrace` | It cut the ended lineages and the unpurged shards out of the catalog before measuring it, so either could have grown with the shards, or never been cleared. | The nodes purge, and that record must go by itself. An ended lineage has to stay, for restores, and may take under 40 bytes. |
| `CollectionsTest` | The join came before the writer began, so no write met its new view. | The join waits for the writer's first put. |
| The checker's searches | None used the default `track_total_hits`. | With `--totals` most do, and must be exact. None matches 10,000 documents, so small limits stand in for reaching it. |
