# What a coordinator's loop spends on the yardstick

**The problem.** On the real yardstick, 16% of the misses were labelled `coordinator stalled`, on all ten coordinators in the same seconds, with no pause. Their one `searches` loop took 0.53 of a core at 2,500 queries a second, and up to 0.77 over six seconds with a fault. Slow leaves make each query dearer: in `AskerCostStudy` with 27 nodes, replies of up to 40 ms in place of 5 raise it from about 60 µs to 170. So trouble at the leaves makes the loop fall behind, and its lateness counts as a queue and shrinks the window.

The aim was a third less. **That was not reached, and the gain in time has not been measured.**

## The profile

A real coordinator at 25,000 a second among ten, in 4,835 samples of its loop. Nearly all is computing on objects that have left the processor's cache, and little is sockets.

| samples | work | change | samples saved, estimated |
| --- | --- | --- | --- |
| 714 | Merging hits, mostly to give each hedge a raised floor | `PendingHits` stops at the hit that those taken would push out, where it stopped at the last one. | 90 |
| 403 | Adding a part, which kept the result so far whenever a floor rose | `Round` skips that for a hedge's floor, which is a bar that was reached already. | 150 |
| 364 | Encoding the pilot's task and the ranking's | None | |
| 242 | Reviewing the calls at each tick | An `Attempt` is counted again only if it or its gather has changed. | 80 |
| 240 | Dividing shards among copysets | A ranking that lacks only its pilot's shards takes the quick way too. | 80 |
| 231 | Finding a word's count | `WordCounts.Finder` searches an array of keys, for half a byte more a word. | 120 |
| 196 | Choosing the leaves | None | |
| 188 | Building a node's marked shards for each choice | `Evidence.doubts` asks each mark. | 130 |

The estimates add up to 13%. No decision changes: the study sends and receives the same bytes before and after. One partial answer may be narrower, if a short list spoils a round and the second ranking fails too.

## What was measured

```sh
bin/test AskerCostStudy -Dnodes=27 -Dcopysets=3 -DpilotLeaves=3 -DreplyMillis=40 -Drounds=7 -da
```

| three runs each, by turns | before | after |
| --- | --- | --- |
| Garbage for a query, kB | 77.1; 76.6; 76.6 | 65.6; 65.6; 65.6 |
| Median of the last five rounds, µs | 168; 71; 102 | 91; 83; 104 |

The machine was shared and overloaded, so the times show nothing. The study has no marks and no table of words, and so cannot show those two changes. `perf/scripts/steps --threads --nodes 12` has both.

## What was left

- **Hedges without a raised floor** would save most of the merging. But a segment spans shards, so a hedge of one shard can cost a leaf much of a whole job, and a query has about ten. It was not tried.
- **Sharing a query's bytes between its pilot and its ranking** would save about 2%, and remembering frames by value about 1%.
- **A second loop** is the way to a large gain. Replies are addressed to a node, so each loop needs an address of its own. Until then, add coordinators, so that each loop is under half busy.
