# Split a long search only on a quiet node

The slowest query in 1,000 should take at most ten times the median on an idle cluster. On one node it took 50 times the median's CPU, mostly for pasted paragraphs,
and ran on one thread while the others slept. The old way of splitting, by handing over the shards not yet begun, does not fit segments that span shards.

## Options

| option | result |
| --- | --- |
| One thread for each job | The slowest in 1,000 took 15.9, 17.4 and 12.2 ms, with medians of 3.0, 2.8 and 2.4. |
| After a trial of 0.7 ms, start again as six jobs over ranges of shards, if the node is quiet | Kept. 11.6, 10.7 and 9.3 ms, with medians of 2.7, 2.4 and 2.4. |
| Split whenever a thread is idle | Not built. Each part has its own bar and looks up every term again: splitting all searches of over 2 ms raised the mean CPU from 281 to 332 µs. Several nodes may also share the cores, so an idle thread is no idle core. |
| Let threads share one search's windows and its bar | Not built. It would waste less, but collectors, counters and matchers would all need a copy for each thread and a merge. Parts are ordinary jobs, whose answers the query path already merges. |

The runs are `bench run --mix unique --rate 300 --writes 0` for 25 s on three nodes with 500,000 documents, the two builds by turns, on a shared machine that grew quieter as they went.

We expected the unsplit build to miss the target by far. It did not, because a client's median is mostly the network and wake-ups, ten times the search itself.
The split matters more as a node holds more documents, since the slowest queries grow with them and that overhead does not.
