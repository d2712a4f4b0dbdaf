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

`bf668b17`, one cluster, on machines with AVX-512. Their hosts stole 9% of the data machines' time, 13% of the coordinators' and up to 15% of the drivers'. The load took 76 s. Every answer was checked. The steps began 50 s after the load, in this order.

| at 25,000 and 6,000 a second | seconds | good | refused; partial; late | median and p99, ms |
| --- | --- | --- | --- | --- |
| Slow shards and pauses, at only 16,000 | 25 | 99.95% | 0; 131; 66 | 64, 163 |
| Slow shards and pauses | 25 | 99.77% | 366; 1,043; 21 | 81, 188 |
| The same | 25 | 99.88% | 9; 168; 579 | 75, 174 |
| The same | 180 | **99.71%** | 1,263; 4,133; 7,621 | 65, 181 |
| A rack stopped, with 103% of the shard searches in the busiest second | 30 | 100% | | 38, 100 |
| A rack stopped, and pauses | 30 | 100% | | 42, 111 |
| A rack behind | 42 | 99.999% | 0; 1; 0 | 41, 104 |
| Stalls and cuts | 60 | 100% | | 41, 107 |
| Slow shards and pauses | 180 | **99.72%** | 294; 7,176; 5,261 | 64, 163 |
| Two replicas killed | 60 | 100% | | 39, 112 |
| After a restart with TLS and keys: slow shards and pauses, at only 16,000 | 45 | 99.81% | 607; 727; 7 | 61, 156 |
| At 25,000 | 45 | 97.08% | 17,068; 11,325; 4,425 | 94, 224 |
| The same | 45 | 99.77% | 38; 911; 1,594 | 74, 183 |
| The same. Nine answers of these four steps were audited. | 45 | 99.93% | 7; 522; 253 | 68, 164 |
| The same, with a mended driver | 180 | **98.51%** | 25,792; 36,729; 4,554 | 73, 199 |
| Two replicas killed | 60 | 99.97% | 0; 8; 457 | 52, 129 |

**The row with slow shards and pauses is still missed.** Each of its three runs had another cause.

- **In the first, 7,600 of the 7,621 late answers were at the three drivers whose hosts starved them,** by up to four cores of six. The other two drivers had 99.89% good.
- **In the second, one second had 5,902 partial answers, with all three replicas of a copyset paused.** By calculation that comes once in about 35 such rows. And 5,248 late answers were the writing driver's own: its ledger's table doubled at 3.1 million documents, and held its thread for 0.7 s. The table now grows a range at a time. Without those three seconds the row had 99.97%.
- **In the third, two data machines lost two thirds of their time for the first half minute,** and several others a third. Most misses came then. A pause of one node beside them left its copysets no fit replica.

With a rack stopped, a copyset that has a replica there needs two more pauses to be absent. Nine such copysets then give a limit of 99.91%, and 10 s is too short to meet such a moment.

**The first run of the rows was declared void,** since the check of quorums that follows the killing got no answer for 998 shards. Our script had stopped the coordinators before the driver made that check. In the last run it was left to finish, and passed.

| cores of a data machine's 8, in the second long row | |
| --- | --- |
| Searching | 3.35, which is 3.6 ms a query, against this ranker's limit of about 3 |
| Indexing, merging and logging | 0.46 |
| Sending: the replica's loop and the network's tunnel | 0.50 |
| Other work | 0.30 |
| Idle, waiting for the disk | 0.04 |
| Idle, waiting for work | 2.67 |
| Stolen | 0.68 |

**What stands in the way.** The machines are a third idle, and a second with no such event misses about 5 searches in 25,000. What is left needs three replicas of a copyset to be paused or starved together, or a client to be. A fourth replica would help the first. So would moving copysets off a starved machine, but starvation moves between machines within a minute. [Cheaper jobs](../cost-of-a-job.md) would let a starved survivor carry more, and no trial found them.
