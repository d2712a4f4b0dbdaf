# What slow shards cost one machine

Goodput with slow shards and pauses must be 80% of the clean figure. **It is 63%, so this is missed.** It was 66% when both were lower.

## The figures

One run on a quiet 32-core machine: 1M documents, 6 nodes, 1,000 shards, *busy*, clean and faulty by turns, each rate held for 20 s. The code is that of `c09abf1` and its neighbours.

| | goodput, first and second turn | server CPU for a query, ms |
| --- | --- | --- |
| clean | 13,440; 14,380 | 1.76 |
| slow shards and pauses | 9,090; 8,990 | 2.66; 2.69 |

Both ends are at 24 to 25 busy cores, so the limit is processor time. Just above the faulty rate, late writes and partial answers set in together. A lower rate shares each tick among fewer queries, so part of the 0.9 ms is not the faults'.

## Where it goes

With 500 shards on a leaf and 1% slow, nearly every job is answered in two pieces, and the late one is asked of another replica. So a query makes six passes where a clean one makes two. On one node's index of 500,000 documents in 6 segments, at `a0381a7`:

| pass | µs |
| --- | --- |
| 495 shards, no floor | 255 to 272 |
| 5 shards right after it, with its last hit as the floor | 41 to 57 |
| 5 shards with that floor and cold caches, as a hedge is | 54 to 64 |

A hundredth of the work costs a fifth: the plan, a lookup of each term in each segment, and starting a pass in each. No one of those is over a third.

A profile of the 32-core machine at 9,000 queries a second, before the changes below, in µs for each query offered. It was 32 s after a restart, with ticks of 10 ms, and slightly over capacity: 99% and 95% were served.

| | clean | slow shards and pauses |
| --- | --- | --- |
| ranking; binding terms; planning | 555; 95; 15 | 659; 179; 37 |
| reading titles | 52 | 86 |
| the rest of the search threads | 44 | 83 |
| HTTP, of which parsing | 195; 79 | 167; 63 |
| the coordinator's loop | 55 | 67 |
| sockets | 81 | 110 |
| the replica's loop | 58 | 82 |
| collecting garbage | 26 | 57 |
| compiling; merging | 575; 242 | 184; 73 |

A coordinator's part is about 300 µs, or 3,300 queries a second on each core. Parsing has no hot spot: Lucene's rewrite is a quarter of it, and fixes the order in which scores add up, so it was left alone.
With 100 stand-in leaves in one process, the coordinator's loop took 105 to 150 µs a query, and decoding the replies 20.

## What was tried

| design | result |
| --- | --- |
| [No survey](common-words.md), and so no chain of hedges for it | Kept. Under 3% of queries survey. It helps the clean figure too. |
| The pieces of a job run in turn on one thread, so that the late one has the other's floor | Kept. On three local nodes, reading titles went from 1.6 times its clean cost to 1.05, and ranking from 1.47 to 1.35. One noisy run each. Only a searcher that cuts jobs up gains by it. |
| A leaf replies once each job has three quarters of its shards, and a stuck hedge is repeated after half of the pace, not twice | Kept. It saves waiting, and no processor time: see below. |
| The pieces share a plan | Not built. It would save about 10 µs a query. |
| Put off the late piece until it is cancelled, search it in the first piece's pass, or retry it on the same leaf | Not built. Each would save a third to a half of the extra passes, but only by knowing how the fault is injected. |

Cancelled work is already dropped before it runs, and a hedge already carries the best floor. What is left is the fixed cost of a pass, four times for each query. That falls with the segments of a node, and with the shards that it holds:
a leaf of ten shards is hedged for one query in ten.

## The tail in simulation

`DeadlineUnderFaultsTest` allows its dear, relayed cluster a p99 of 100 ms under slow shards. A change that only moved the random numbers made that 104. Six seeds showed that the test had been passing by luck.

| | p99 ms, seeds 1 to 6 | mean | median latency |
| --- | --- | --- | --- |
| `85e9080` | 99, 92, 108, 97, 96, 105 | 99 | 33 |
| With the census | 104, 97, 100, 96, 94, 103 | 99 | 33 |
| Stuck hedges repeated sooner | 97, 94, 106, 97, 92, 108 | 99 | 33 |
| Prompt replies | 97, 92, 103, 95, 91, 100 | 96 | 31 |
| Both. Kept. | 96, 88, 95, 94, 88, 101 | 94 | 31 |

Those replies went at nine tenths of a job's shards. The margin is still thin. With no slow shards the p99 is 66.

## The number of shards

`bench profile` on three nodes with six cores and 400,000 documents, twice each by turns, 3 s for each class. Server ms for each query that was not refused:

| class | 1,000 shards | 6 shards |
| --- | --- | --- |
| or | 0.52, 0.32 | 0.55, 0.35 |
| and | 0.39, 0.23 | 0.39, 0.24 |
| phrase | 0.56, 0.40 | 0.66, 0.46 |
| phrase of common words | 0.81, 0.76 | 1.04, 0.96 |
| Boolean | 0.46, 0.36 | 0.47, 0.51 |
| long Boolean | 0.69, 0.69 | 0.85, 0.80 |
| excluded word | 0.30, 0.31 | 0.40, 0.34 |
| groups | 0.54, 0.49 | 0.64, 0.56 |
| proximity | 0.33, 0.32 | 0.37, 0.35 |
| prefix | 0.42, 0.35 | 0.46, 0.44 |
| common words | 0.59, 0.56 | 0.61, 0.61 |
| paragraph | 12.3, 10.7 | 12.2, 12.8 |
| title | 0.26, 0.24 | 0.28, 0.28 |

No class is over 1.01 times as dear with 1,000 shards, so nothing needed fixing. The first turns followed a load. The closed loop overloads the cluster with paragraphs, and most of those came back partial, so their row says little.
