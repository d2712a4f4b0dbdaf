# Release 0.6 at the peak, under real faults

**The question.** The yardstick's rows use injected faults on warm nodes, and end before the first erasure pass. What breaks at the peak when machines lose power, a disk is replaced, packets are lost and every node erases?

`db8e610e` on the yardstick: 27 data machines of 8 cores, 20 million documents, no TLS, 25,000 *unique* queries and 6,000 writes a second, with slow shards and pauses throughout unless a row says otherwise. One cluster, one run of each step.
Hosts stole 9% of the data machines' time and a quarter of the drivers'. A separate program, the *canary*, wrote and checked an index of its own beside the benchmark.

**Nothing was lost or stale:** the canary checked 535,131 answers and read all 61,853 ids back, and the benchmark found no wrong answer.
In a second run, on 2 million documents at 6,000 writes a second, 21 to 31 machines lost their unsynced writes four times. The canary's 78,029 answers were right, and 300 audited ones were exact.

| step | seconds | good | what was missed |
| --- | --- | --- | --- |
| No further fault | 150 | **99.12%** | 0.04% were partial or refused. The rest were late, nearly all at one driver on a starved host. The other four had 99.94 to 99.98%. |
| The seven faults below, in turn | 550 | **99.72%** | |
| – A rack loses power; it starts cold | 30; 45 | 99.92; 99.93% | |
| – A rack loses 2% of its packets; a node 20% | 26; 26 | **99.82**; 100% | |
| – A disk does 20 operations a second | 27 | **99.17%** | Two seconds in which one copyset was missing, with 8,000 shards unproven in the first |
| – Each controller in turn is killed and started | 80 | **98.8%** | **62% of the run's misses.** Most came in seconds with many unproven shards, so presumably while a second controller was paused. |
| – A coordinator loses power | 30 | 99.995% | |
| – A node starts on an empty disk, and is whole in 50 s | 55 | 99.985% | |
| Nodes make an erasure pass | 165 | **99.78%** | Over half in one second. The 50 s before had 99.81%. |
| 50,000 a second | 25 | 87.8% | 43,900 good a second, on machines 83% busy. The next step, at 25,000, had 99.999%. |
| **Two of three controllers are paused** (no other pauses) | 24 | **26%** | **429s, on machines 29% busy.** Half of single puts got 429 too. |
| Two racks are cut off; the cut ends (no pauses) | 22; 22 | **95.8; 97.9%** | 15,000 and 11,000 missed in the first second of each, and writes took 5.5 s. The cut may have disturbed other links, so this is a lead. |
| Every server is killed, and started 5 s later | | | The full rate was served again about 30 s after the start. |

## Where the time goes, in the 550 s

| | took | the limit |
| --- | --- | --- |
| A query, to its client | 66 ms typical, 161 for the slowest 1%, 217 for 0.1% | About 10 ms: three round trips and one job |
| A query, in cores of the data machines | 5.0 ms, and 4.1 at 50,000 a second | About 3 ms of search for this ranker |
| Good answers | 99.72% | 99.997%, when only three replicas paused together cost any |
| The load, by loader | 76 s for the first, 79 for half, 82 for the last | 65 s of processor time, from the journal's earlier run |

The data machines were 58% busy, 32% idle, 9% stolen, and 0.6% waiting for the disk. On three that were sampled, searching took 2.2 to 4.0 cores, merging 0.1 to 0.6 and the replica's loop 0.3.
**The machines have room, and the misses come in bursts of a second or two, when something waits.** So change how they coordinate.

[The next runs](peak-through-real-faults.md) measure what was changed.

## One machine

Six nodes on 28 cores, and a workload that the project has not seen: 500,000 documents and long queries that never repeat. Queries a second in three runs by turns, held for 10 s. The host was busy in db8e610e's third run.

| | clean | with slow shards |
| --- | --- | --- |
| db8e610e | 15,556; 15,751; 10,087 | 12,884; 12,300; 8,100 |
| 622e13dd | 14,359; 13,451; 15,464 | 10,905; 10,089; 11,108 |
| OpenSearch 3.9, in one shard | 263; 1,713; 1,422 | |
