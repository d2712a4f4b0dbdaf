# Where the time goes

**The question.** On the yardstick a query costs 5.8 ms of search, over twice what the same jobs cost on one machine, and the data machines are 90% busy at 25,000 a second. Which code and which threads take that time on real machines, what do the slowest 1% wait for, and why are writes refused with a rack stopped? One machine cannot say: its cores share one cache, and its packets cost almost nothing.

The brief's full size, 2 billion documents, needs some thousands of cores more than can be had. So this is [the yardstick](yardstick.md): 27 data machines of 8 cores, with 20 million documents. Each machine sampled its cores, threads, disk and packets every 2 s, and seven were profiled.

## Before the kept pilot: `3615f2b4`

One run. The hosts stole 12% of the data machines' time, and 57% of one's.

| | took | the limit | how the limit was counted |
| --- | --- | --- | --- |
| Loading 20 million | 195 s | 65 s | The processor time that the load used, on all 216 cores |
| A query, in cores of the data machines | 7.7 ms, of which 6.1 search | 0.16 ms of memory traffic; about 3 ms for this ranker | The [prototype](../few-large-segments.md) touched 2,039 lines in 478 runs of 2 million documents, which is 18 µs with its misses overlapped, for each of 9 leaves. The second is our ranker's time if it were told the last score in advance, in 9 jobs. |
| A query, to its client | 119 ms typical, 210 for the slowest 1% | About 10 ms | Three round trips of 3 ms (client, marks, leaf) and one job |

| phase | half had finished | 90% | the last | why the last were last |
| --- | --- | --- | --- | --- |
| The load, by data machine | 195 s | 195 s | 195 s | All waited for one, whose host took 43% of its time. Every bulk has documents for every copyset. |
| Queries at 16,000 a second | 69 ms | | 171 ms for 99%, 231 for 99.9% | |
| Queries at 25,000, of which 79% were served | 119 ms | | 210 ms for 99% | Of partial answers, 78% lacked only slow shards. They had waited 90 ms to start, against 31 for a complete one. |

A complete answer at 25,000 waited 31 ms for its beat and the window, 4 for the marks and 78 for the leaves.

| cores of a data machine's 8 | load | 16,000 | 25,000 offered |
| --- | --- | --- | --- |
| Searching | | 3.41 | 4.47 |
| Indexing, merging and logging | 1.82 | 0.36 | 0.52 |
| Sending: the replica's loop and the network's tunnel | 0.40 | 0.50 | 0.57 |
| Compiling, collecting and the rest | 0.40 | 0.40 | 0.35 |
| Idle, waiting for the disk | 0.11 | 0.04 | 0.03 |
| Idle, waiting for work | 4.44 | 2.54 | 1.14 |
| Stolen | 0.82 | 0.79 | 0.92 |

What that says to do:

- **The load mostly waited,** so change how it coordinates.
- **Under queries the machines were busy,** so give each less to do. Search was 4.9 ms a query with no fault, so slow shards and pauses add a quarter. Its profile is flat: no method has over 7%. It makes 1.5 MB of garbage a query.
- **A seventh of the cores stood idle while a fifth of the queries were refused,** and while search threads waited two cores' worth to be run.
- A coordinator's loop of searches took up to 75% of a core.
- With a rack stopped 96.3% were good, and with two replicas killed 99.6%. The 84% of the run before belonged to its survivor's machine.

## With the kept pilot, prices and a core for each search thread

**The question.** Each of the three gained in a replay, a model or on four cores. Do they carry the yardstick to 25,000 in all five rows?

`118270a8`, one run, on machines without AVX-512 whose hosts stole 3%. They are not those of the table above, so the two cannot be compared closely. Answers were checked, and not audited.

| from 60 s after the load, slow shards and pauses, 30 s each | good | median and p99, ms |
| --- | --- | --- |
| 16,000 | 98.01% | 87, 193 |
| 22,000 | 99.70% | 78, 168 |
| 25,000 | 98.11% | 95, 200 |
| 25,000 | 99.96% | 78, 157 |

| row at 25,000 and 6,000 | seconds | good | refused; partial; late | median and p99, ms | also |
| --- | --- | --- | --- | --- | --- |
| Slow shards and pauses | 180 | **99.79%** | 6,018; 3,298; 320 | 83, 167 | No write refused |
| A rack stopped | 30 | 99.999% | 0; 3; 0 | 40, 85 | No write refused. **111%** of the shard searches in the busiest second |
| A rack behind | 42 | 99.999% | 0; 5; 0 | 42, 90 | |
| Stalls and cuts | 60 | 99.999% | 0; 5; 0 | 41, 93 | |
| Two replicas killed | 60 | 99.998% | 0; 21; 0 | 41, 84 | 8,728 writes refused and 13 failed, which is the share of the shards without a majority |

In the first row a data machine's 8 cores went to searching (4.75), indexing and merging (0.51), sending (0.57), other work (0.34), the host (0.21) and idleness (1.62). That is 6.7 ms a query, of which 5.1 search, against this ranker's limit of about 3.
A complete answer waited 6 ms to start, 3 for the marks, 14 for its pilot and 49 for its ranking.

**The machines are no longer the limit, and the tail is.** Nine misses in ten came in eight bursts of one or two seconds.

## With slack, and a client that spares sick coordinators

**The question.** [The last changes of the client](../sick-coordinators.md) have run only in a simulation. Does the final code hold all five rows, on new machines and under new timetables of pauses? What does a stopped rack with pauses cost, and what does TLS?
