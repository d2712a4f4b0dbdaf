# A tenth of the archive

The target is 200 million documents in 100 shards of 3, on about 100 machines of 4 cores, at 12,000 queries a second with slow shards and pauses.

## The rehearsal

**The question.** Each machine is to hold 6 million documents in 16 GB of memory and under 30 GB of disk. Nine such nodes need more cores, memory and disk than our one machine has.
Do they fit through a load and its merges, how long does the load take, and what does a search cost them? The answers decide how many machines the tenth needs, and how its shards are placed.
Three copysets are the fewest in which a pilot's floor comes from other machines.

`f12fc68a` on nine data nodes of 4 cores, with 3 coordinators of 4, 3 controllers of 2 and 2 drivers of 4. 18 million documents in 9 shards, *unique* queries, 3 writes for each 1,000. One run; answers were checked, and not audited.

| what | result |
| --- | --- |
| The load, by a `bench load` on each data machine, through its own node | 6.5 minutes |
| Disk, at the peak | 16.5 GB |
| Memory, at the peak | 14.9 GB of 16. The searchable index took 9.2, of a budget of 10.7. |
| Segments of one node | About 55 as the load ended, and 10 four minutes later |
| Slow shards and pauses, steps of 20 s | 99.999% good at 9,000 a second; 96.3% and later 98.7% at 12,000; 79% at 15,000 |
| A search of three shards | About 780 µs, with the floor of only nine |
| *pages* | 99.85% at 500 a second, and 92% at 1,000 |
| A node that returned with an empty disk, at 6,000 a second | 30 MB a second, with 99.95% good. The receiver was 80% idle, and the senders were merging. |

So three shards fit a machine, and 12,000 a second needs the better floor of a hundred shards.

## A hundred machines

**The question.** Nine shards cannot give the floor of a hundred, nor their share of pauses that meet. Does that floor carry 102 such machines past 12,000 a second, and does the load take as long as on nine?

**It held 4,000, a third of the target.** [The record](runs/separate-machines.md#a-tenth-of-the-archive) has the figures. These machines were a generation older than the nine.
Their hosts took 9% of a data node's time on average, and about half from the worst five.

- **The weakest copyset sets the rate.** At 12,000 offered the cluster completed 8,500, with its data nodes 63% busy. Two copysets of the 34 were in most of the logged partial answers that lacked only one.
  Three of their six machines lost a quarter of their time or more. With one copyset for each machine, nobody else can take their work. Three copysets of one shard each could pass it on, but a search would pay its fixed cost three times. That was not tried.
- **A shard's search took 240 µs,** hedges and pilots included, against 260 on the newer nine with their poor floor. We cannot separate the floor's gain from the processors' loss. Nodes kept 8 to 15 segments.
- **The load took 18 minutes, not 6.5,** with most machines under half busy. Every bulk has documents for every copyset, so all wait for the slowest.
  One machine had only 40% of its cores, and we replaced it after five minutes. Soon afterwards the whole load nearly stopped for half a minute, while two replicas of another copyset each fetched what it had missed.
  One of those ended with 88 segments where others had about 40, and every put looks its id up in all of them. We did not find why both fell behind.
- **The newer admission changed nothing here:** 97.7% at 6,000 before the coordinators got `817decd1`, and 97.6% after.
- **A rebuild is three times as fast** as in the rehearsal, now that merges and erasure yield to copies.

**Wrong guess.** That a rehearsal on nine machines predicts a hundred. It predicted the disk and the memory to within 1%. But among a hundred some are always starved, and both the load and the searches go at their pace.

## Three copysets a node

**The question.** Does a node in three copysets, with one large segment for each, free the cluster from its weakest machines? Does a load now outrun a starved replica? And what does a query cost at this size, which decides what the whole archive needs? Smaller clusters gave neither the floor of a hundred shards nor their share of starved hosts.

`a620fa95` on 100 data machines of 4 cores in 10 racks, with 10 coordinators of 4, 3 controllers of 2 and 3 drivers of 6. 200 million documents in 100 shards, with default placement, *unique* queries, 6 writes for 100, slow shards and pauses. One run. The hosts stole 5% of the data machines' time, and 55% and 40% of the worst two. No machine was replaced. None of 4.8 million answers was wrong, and none was audited.

Each data machine ran a loader and a coordinator for the load, and was then restarted without them. The steps began two minutes later, in this order.

| queries a second | seconds | good | refused; partial; late | median and p99, ms | data machines idle |
| --- | --- | --- | --- | --- | --- |
| 2,000 | 25 | 99.98% | 0; 8; 1 | 47, 140 | |
| 4,000 | 25 | 99.94% | 5; 56; 2 | 51, 150 | |
| 6,000 | 25 | 99.91% | 15; 115; 8 | 52, 156 | |
| 8,000 | 25 | 99.95% | 35; 66; 0 | 56, 149 | |
| 10,000 | 25 | **99.88%** | 31; 265; 2 | 59, 158 | |
| 10,000 | 60 | 99.95% | 23; 231; 50 | 57, 143 | 37% |
| 10,000 | 60 | **99.49%** | 1,368; 1,446; 252 | 58, 165 | 37% |
| 12,000 | 60 | **99.06%** | 2,190; 2,971; 1,584 | 73, 202 | |
| 14,000 | 60 | **97.8%** | 12,529; 5,493; 526 | 87, 207 | 19% |
| 16,000 | 60 | **96.9%** | 22,517; 7,140; 188 | 98, 204 | 12% |

- **The weakest machines no longer set the rate.** Offered 16,000, the cluster completed 15,500 with its machines nearly full. Before, it completed 8,500 of 12,000 at 63% busy. Those were older machines, so the two causes cannot be separated.
- **10,000 was met in one step of three.** At that rate 57% of the partial answers lacked a few nodes, a third many, and a tenth only slow shards.
- A query cost 18 ms of search, or 180 µs a shard, where it was 240. A node had 9.3 GB of index in memory and 13.8 GB on disk.

| phase | took | the limit | half had finished | 90% | the last |
| --- | --- | --- | --- | --- | --- |
| The load, by loader | 1,428 s | 600 s: its processor time, on all 400 cores | 1,389 s | 1,406 s | 1,428 s |

| cores of a data machine's 4 | load | 10,000 a second |
| --- | --- | --- |
| Searching | 0.01 | 1.81 |
| Indexing, merging and logging | 0.91 | 0.14 |
| Sending: the loops and the network's tunnel | 0.35 | 0.21 |
| Other work | 0.33 | 0.15 |
| Idle, waiting for the disk | 0.04 | 0.01 |
| Idle, waiting for work | 2.07 | 1.47 |
| Stolen | 0.29 | 0.21 |

**Wrong guess: that [outrunning a replica](outrunning-a-replica.md) frees a load.** It took 24 minutes, against 18 before, when a starved machine was replaced. The cluster was half idle. The machine that lost 60% of its time shared a shard with one that lost 38%, so only one of them could be left behind. The starved one was behind whenever we looked, and indexed about 3,600 documents a second, so even alone it would have needed about as long to catch up. Only moving shards off it, or a cheaper put, would help.

## With slack, huge pages and a quicker load

**The question.** A rewritten segment now stays in huge pages, a load outruns a starved replica in each copyset, and the window and the client ride out more. Does the tenth hold 10,000 a second, which would put the archive at 10,000 cores? No smaller cluster has 6 million documents a node together with the floor of a hundred shards.

The same layout as above, on other machines without AVX-512. `473e664d` loaded, and `e8a92456` served. One run. The hosts stole 1% of the data machines' time, and 9% of the worst one's. None of 6.4 million answers was wrong, and none was audited. The steps began two minutes after the load, in this order.

| queries a second | seconds | good | refused; partial; late | median and p99, ms |
| --- | --- | --- | --- | --- |
| 2,000 | 25 | 99.52% | 37; 204; 1 | 47, 177 |
| 4,000 | 25 | 99.98% | 1; 16; 0 | 45, 143 |
| 6,000 | 25 | 99.93% | 13; 95; 1 | 53, 162 |
| 8,000 | 25 | 99.92% | 12; 147; 0 | 60, 160 |
| 8,000 | 25 | **99.14%** | 1,300; 411; 1 | 65, 173 |
| 10,000 | 60 | **99.78%** | 373; 931; 26 | 66, 171 |
| 10,000 | 60 | **99.85%** | 194; 668; 10 | 64, 165 |
| 10,000 | 60 | **99.76%** | 12; 277; 1,149 | 60, 157 |
| 12,000 | 60 | **99.37%** | 2,304; 2,253; 14 | 78, 185 |
| 14,000 | 60 | **96.7%** | 17,135; 10,028; 138 | 108, 210 |
| 10,000 | 60 | **99.78%** | 184; 985; 181 | 69, 175 |
| 10,000 | 60 | 99.93% | 6; 281; 146 | 63, 159 |
| 10,000 | 60 | 99.90% | 261; 327; 2 | 61, 156 |

- **10,000 was met in two minutes of six,** and 99.83% were good over all six. Nodes had 23 to 59 segments as the steps began, and 12 to 14 after the third minute at that rate.
- Refusals are now a sixth of the misses, and partial answers over half. In the last three minutes 55% of the coordinators' partial answers lacked a few nodes, and 36% many. The data machines were a third idle. So what is left is the tail of large jobs, and no want of capacity.
- A query cost 21 ms of search. These machines had 10 GB of disk free, which is too little to [join a copyset in one segment](six-million-a-node.md).
- **The load took 11 minutes, where it took 24.** Its hosts were far quieter, and its loaders' bulks may have differed, so the change to outrunning is not shown by itself. Up to eight nodes were behind at once, and all had caught up a minute after the end.

| phase | took | the limit | half had finished | 90% | the last |
| --- | --- | --- | --- | --- | --- |
| The load, by loader | 671 s | 465 s: its processor time, on all 400 cores | 654 s | 662 s | 671 s |

| cores of a data machine's 4 | load | 10,000 a second |
| --- | --- | --- |
| Searching | 0 | 2.14 |
| Indexing, merging and logging | 1.59 | 0.12 |
| Sending: the loops and the network's tunnel | 0.56 | 0.22 |
| Other work | 0.63 | 0.16 |
| Idle, waiting for the disk | 0.06 | 0.01 |
| Idle, waiting for work | 1.01 | 1.31 |
| Stolen | 0.15 | 0.04 |

**The projection stays at 12,500 cores,** from 8,000 a second, since 10,000 did not hold. With the floor of 2 billion documents, ranking takes [0.77 of the time](six-million-a-node.md), which would allow about 10,000. That has not been run.
