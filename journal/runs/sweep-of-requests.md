# A sweep of requests at several limits

A tester, a model, tried to kill or stall a node with requests that are within the limits, just after the heap was given [one table and one reserve](../../docs/internals/admission.md#the-heap).
Three nodes with every role ran on four cores of a busy machine, often beside a second cluster. So the times are upper bounds.

```sh
bin/test 'SearchLimitsTableTest#sweeps*' -Dsweep=long -Dheap=1280 -Dseed=13 -Dseeds=60
```

| heap | form | seeds | result |
| --- | --- | --- | --- |
| 512 MB | short | 1 to 12 | All passed. |
| 1,280 MB | long | 1 to 29 | No node died, and no search of the other index was partial or refused. Seeds 5 and 12 took about a minute to repay their loans. |

A run on heaps of 4 GB was stopped before its first seed had ended, for lack of time.

**What it found.** Seeds 5 and 12 each had an `_msearch` of over 16 KiB, which a worker went on parsing long after its 429. The sweep passed them, since it then waited two minutes for the loans. The long form now fails if a handler outlasts its answer by 10 s.

**What it cannot find.** Its requests end within seconds. Some 80 throttled jobs with queries of 1.7 MB filled a heap of 1,280 MB while the reserve read as free, and one put of 18 MB then ended the node. Some 8,000 searches of 16 KB that waited for slow shards ended it too, since each kept its JSON tree. Separate scripts found both.

**What else held.** On 512 MB, 578 large requests were cut off in their upload or their answer, while an index was deleted 14 times and a node was killed, rebuilt and cut off. Every loan came back.
On 1,280 MB with the mappings' share full, 57 puts of 18 MB were stored beside 1,395 takedowns and 986 searches, of which none was refused. Small puts behind them got 500 in 19 of 277 tries.

**Mistakes.** At first several searches of the sweep were past a limit at every size, such as a search box's two words in 1,000 fields, and so tested only a 400. The log shows the size at which each request was taken.

The sweep was written before reports were charged. The request for the metrics is one, so its demand that every loan read 0 could never be met. It now demands that no report but that one is charged. To leave the metrics uncharged passed too, but was undone, since a scrape gathers the cluster's status like any other report.
