# The new index and ticks on real machines

Until these runs the query path on ticks had met only simulated networks, and the index only one machine.
[The record](runs/separate-machines.md) has the final figures and the method. **Both targets for goodput are missed, by factors of three and four.**
Every figure here is from one run, of 12 to 35 s unless it is said, on virtual machines whose speeds differ twofold.

## One-core leaves of 50,000 documents

| commit | data nodes | change | met | full at | a leaf's search, µs |
| --- | --- | --- | --- | --- | --- |
| `85e9080` | 30 | no pilot, and a fifth to a half of the queries survey | | 6,300 | 180 |
| | | a pilot | 6,000 | 8,000 | |
| `5726424` | 99 | the table of common words | 8,000 | 8,000 to 10,000 | 120 |
| `0f4d42a` | 300 | [ranking in passes](ranking-in-passes.md), fewer small segments; ticks of 10 ms | 5,000 | 9,500 | |
| | | ticks of 20 ms | 8,000 | 12,400 | |
| | | 16 relays in four cells, ticks of 10 ms | 8,000; 99.56% of 11,000 for 60 s | 14,500 | 55 to 125 |

The first two clusters had 0.5 and 1.65 million documents and 2.4 and 8 writes per 100 queries, so that each leaf had the load that it has among 300.

**Askers.** With no relays each coordinator sent 10,700 requests a second and handled 30,000 packets. Its threads were not full, and a leaf that we sampled was a third busy,
but hundreds of leaves a second were taken for silent, and some answers covered no shard. We read that as the coordinators' networks being full. So ticks now lengthen from 50 peers on. Small cells did better still, since a leaf then hears from four relays and not from ten coordinators.

**The limit is one leaf.** Among 100 copysets, some copyset has two replicas paused 3% of the time, and the third must then take the whole rate.
It needs 120 to 140 µs for a query in all, so it is full at 7,000 to 8,000. Under slow shards and pauses, 6,000 held for 60 s, and 8,000 was 95% good.
25,000 needs 30 µs in all, as the stand-in had. Ranking alone takes 22 µs in its benchmark, with warm caches and the node's own best score as the floor.
On these machines a search took 55 to 125, and messages, decoding and the network's tunnel as much again. [leaf-overhead.md](leaf-overhead.md) takes that up.

A second copyset for each node lowers that worst load from three times the usual to twice. But over half of a small leaf's cost is fixed, and each query would pay it twice as often.
The model below found no gain under pauses, and 15% less without them. We did not try it on these machines, and the default is still two.

**A core that is kept busy stalls.** A process of real-time priority was held up for 25 to 30 ms at a time on the busiest leaves, which looks like a quota on the host.
So a leaf is good for about three quarters of its core, and compiling or merging at a low priority still costs latency.

**Cold code.** A one-core node had compiled for 57 s of processor time when it was done, and needed minutes of moderate load to get there. Overload kept it cold.
The first steps on the 99 nodes were 81% good at 5,000, and the same cluster later met 8,000.

**Commits fed themselves.** Each flushed a few documents, whose merge called for the next commit 5 s later. The one node that we listed had nine small files, some of them tombstones, beside its large segment,
and on six others binding a query to the segments took 27% of a search. Small merges now wait for the log's checkpoint. That change was not timed alone, and has no test.

## A model of those leaves

We gave the simulated leaves the measured costs: 170 µs a message, 7 µs an item, 2.5 times the cost without a floor, bursts of writes, speeds of 0.75 to 1.25, and a stall past 75 ms of work in 100.
Those changes to the model were throwaways, and are not committed. Each cell is the share of queries missed on 99 nodes, as the mean of four seeds of 15 s.

| variant | 9,700 a second | 7,700 with pauses |
| --- | --- | --- |
| Pilots go to a random sample | 1.01% | 0.95% |
| To the less strained of two | 0 | 0.29% |
| And pass the leaf's queue. Kept. | 0 | 0.12% |

| on top of that | 10,200 | 8,000 with pauses | messages a query |
| --- | --- | --- | --- |
| Nothing | 1.63% | 0.86% | 10.3 |
| Silent after 35 ms, not 20 | 1.61% | 0.78% | 10.4 |
| Late after 25 ms, not 15 | 2.00% | 1.21% | 10.3 |
| The pilot has 45 ms, not 20 | 1.94% | 1.10% | 11.0 |
| Hedge after 60 ms, not 38 | 0 | 0.40% | 10.4 |
| Ticks of 15 ms | 0.61% | 0.44% | 10.0 |
| Two copysets a node | 15.92% | 0.30% | 13.1 |
| Replies linger longer. Kept, for calls of many jobs. | 0.83% | 0.48% | 8.7 |
| A message takes four times the work. Kept, for long ticks. | 0 | 0.45% | 8.1 |

With both kept changes a query took 6.3 messages, and 10,600 was met. All of these move the limit by a few percent. Larger messages at every tick length cost
`DeadlineUnderFaultsTest`'s dear cluster 8 ms at p99, so they apply only to ticks of over 4 ms. Later hedges were left out, since one slow node would pay for them.

In the same simulation an asker's thread took 255 µs for a query to 100 copysets, and 137 once it stopped visiting finished attempts and merging parts that add nothing.
Unchanged code was also 29% faster in the second run, so the gain is about a quarter, and not a half.

## Six-core nodes of 2.2 million documents

Here searching is nearly all of the cost, and it waits for memory.

| commit | change | full at | paragraphs |
| --- | --- | --- | --- |
| `ded532e` with later pilots | two copysets a node, a pilot | 15,500 | refused |
| | the mapped segments joined into huge pages | 19,400 or more | refused |
| | one copyset a node, two segments in place of four, huge pages | 17,500 | refused |
| `8e766c9`, other machines | two copysets, huge pages by default | 13,500 | served |

**Huge pages gave a quarter**, where on one machine with 500,000 documents they had given 3%. Two of the 27 kernels refused them.
That is one step before and one after, not by turns, so further warming up may be part of the gain.

**One copyset a node gained nothing,** though it halves the number of searches. The cost follows the documents, and two copysets balance better among uneven machines.

**Paragraphs were refused as costly.** One query in a hundred is a pasted paragraph, which we estimate at 20 ms of a leaf, from the ranking benchmark's ratio of about 30 to a measured mean of 0.7. It was not timed on these machines. A search was set aside at ten times the mean,
so a third of them missed at a quarter of capacity, and goodput was nothing. They now get 64 times the mean. The higher rates in the table are therefore not a better state:
searching in windows, which we take to be mostly paragraphs, is over a quarter of the work once they are served. They are still most of the misses at goodput.

A query costs 8.7 ms of searching over 20 million documents. 25,000 a second under pauses would need about 3.

With a rack stopped and pauses on, 105 answers came late, one of them after 6.3 s, and nearly all in one second. A coordinator and a controller were then paused, and the stopped rack probably held another of each.
That answer came when the rack woke. From reading the client, not confirmed: when every coordinator seems silent it picks the least busy, which can be the stopped one,
and a hedge's 429 then waits for that attempt however long it takes. Both were later [reproduced and fixed](client-hedging.md#a-stopped-coordinator-told-from-a-slow-one).

## 999 nodes on the 300 machines

Three or four processes on each core were green 56 s after their start, on controllers of two cores, and loaded 2 million documents in 107 s.
**Searches then failed:** 0.2% were good at 500 a second, after 50 s of warm-up, and relays found thousands of leaves silent each second.
We did not profile it. The likely cause is three or four cold Java processes compiling on one core, since one alone needs two minutes. So it says little of 1,000 real machines,
and the rehearsal is still to be done, with a longer warm-up or fewer processes on each core.

## Thirty machines, before and after the work on costs

This was the first rehearsal of `benchmarks/many-hosts`. [The last section](#30-machines-of-one-core) has the layout and the rows.
`509da8f` then went through the same steps on the same machines, once. Between the two lie the changes to [leaves](leaf-overhead.md), [searches](cost-of-a-search.md), [writes](cost-of-a-write.md) and [compiling](compiling.md), which were not timed apart here.

| offered | `509da8f` | `b912da3` |
| --- | --- | --- |
| 8,000 a second, a minute after the load | 76% good | 92% |
| 8,000, two minutes later | 99.99%, median 46 ms | 100%, median 21 ms |
| 10,000; 12,000 | 76%; 60% | 100%; 98.9% |
| 6,000; 8,000, with slow shards and pauses | 65%; 56% | 91.5%; 92.4% |

**Where a leaf's core goes.** At 6,000 a second under slow shards each leaf answered 2,000, and its machine spent 240 to 400 µs on each: 105 to 163 in the search thread, 38 to 74 in the loop,
14 in the injected fault, and most of the rest outside the node, which we take to be the network's tunnel. With 100 shards on a leaf, two jobs in three have a slow one, so this is not the cost among 300 machines.
A leaf is then 60% busy, and 90% when a peer is paused. That explains the misses at 8,000. It may also explain the survivor of two killed nodes failing at 4,000, with ten times a wide cluster's writes, which we did not profile.

Three things are not want of capacity, and are not fixed:

- **The first slow shards meet cold code,** as far as we can tell. The fault starts with the measured step, and for 12 s over a quarter of the queries were refused. The same rate was then 99.98% good. The warm-up has stand-in slow shards, but no real search of a few shards through real sockets.
- **Refusals outlast their cause.** After a bad second, the next often refused a fifth to a half of the queries at a normal median. Either the window or the client's throttle reopens too slowly. We did not tell them apart.
- **Several copysets went missing at once** in three seconds of 120. One leaf cannot do that, so we suspect a paused coordinator or controller.

The script had one fault. Its probe of dead shards waited 5 s for each of a hundred in turn, so that driver was stopped, and the probe has passed only on nine local nodes, before it was made to ask all at once.

## Wrong guesses

- **Fixed costs limit large nodes too.** Halving the searches of a query there changed nothing.
- **8% of the time went to date filters on the write buffer.** The profiler had charged a cache miss in the mapped column to the other of two inlined methods.
- **Passing the queue is what a pilot needs.** One seed made it look harmful, and four showed a small gain. Choosing where to send it mattered more.

## Loss of power

On 30 machines at `85e9080`, under 1,500 writes a second, one data node lost power, then all of them, and then all of them with the controllers. Unsynced writes were dropped each time.
The cluster came back green. None of 72,913 answers was stale, and 129 agreed with exhaustive search. This was `bench`'s check, not the promise checker's.

It was repeated at `b912da3`, with today's segments. All data nodes and controllers lost power together, once at rest and once under 1,000 writes a second. None of 27,524 answers was stale, and 193 agreed with exhaustive search, 100 of them at rest afterwards.
Searches were answered again 30 s after the loss, and all were complete after 53 s.

## The figures of those one-core clusters

### 300 machines of one core

Commit `0f4d42a` with `--copysets 1`, in 10 racks. Beside the data nodes are 16 relays and 10 coordinators of 4 cores, with `--cell-leaves 25`, 3 controllers of 2 cores, and 2 drivers of 6.
They were green 15 s after their start, and loaded 120,000 documents a second. Percentiles are the worse driver's.

| fault | queries a second | complete in time | must | p50 and p99, ms | slowest, ms | write p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| none, with no relays, 15 s | 100 | 100% | | **20.5**, 40 | 48 | 25 |
| none, 12 s | 8,000 | 100% | 99.9% | 43, 84 | 141 | 38 |
| none | 11,000 | **99.56%** | 99.9% | 52, 167 | **264** | 48 |
| slow shards and pauses | 6,000 | 99.90% | 99.9% | 55, 168 | 241 | 46 |
| | 8,000 | **95.1%** | 99.9% | 69, 228 | **332** | 67 |
| one node at a time | 5,400 | 100% | 99.9% | 38, 73 | 135 | 30 |
| rack | 5,400 | 100% | 99.5% | 40, 107 | 246 | 44 |
| rack and pauses | 5,400 | 99.87% | 98% | 42, 195 | **393** | 176 |

The first two rows are from one of the two drivers. The rows at 5,400 are for an assumed goodput of 9,000, which was not tried. In the second in which the rack stopped, shard searches rose by **13%**, against a limit of 10%.
Offered 27,000 a second for 30 s, the cluster served 14,500, with 0.15% partial and the slowest after **346 ms**.

With no relays, 8,000 a second was met for 12 s only with ticks of 20 ms, which are now the default at this size.

### 30 machines of one core

Commit `b912da3`, run by [`perf/scripts/many-hosts`](../docs/internals/bench.md#many-hosts) with `--copysets 1` and 500,000 documents, in 10 racks. Beside the data nodes are 4 coordinators of 4 cores, 3 controllers of 2, and 2 drivers of 5.
A data node has the documents that it has among 300, but ten times the shards, so slow shards cost it far more. Each row is one run, and its figures are the first driver's.

| fault | queries a second | writes per 100 | seconds | complete in time | must | p50 and p99, ms | slowest, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| none | 10,000 | 2.4 | 12 | 100% | 99.9% | 26, 94 | 216 |
| | 12,000 | 2.4 | 12 | **98.9%** | 99.9% | 39, 170 | 244 |
| slow shards and pauses | 6,000 | 2.4 | 40 | **91.5%**; 99.98% after the first 12 s | 99.9% | 35, 171 | **255** |
| | 6,000, later | 2.4 | 60 | **97.2%** | 99.9% | 34, 194 | 240 |
| rack | 4,000 | 24 | 30 | 100% | 99.5% | 18, 58 | 103 |
| lag | 4,000 | 24 | 42 | 100% | 99.9% | 17, 58 | 185 |
| stalls and cuts | 4,000 | 24 | 60 | **99.5%** | 99.9% | 18, 92 | **254** |
| two killed, by the second driver | 4,000 | 24 | 60 | **85.7%** | 99.9% | 22, 212 | 238 |

**No rate that was tried held under slow shards and pauses,** down to 4,000, which ran just after two nodes of one copyset had restarted. No answer was stale, and the 311 that were audited were exact.
After a restart of the whole cluster, answers were partial for over 20 s.
