# Route by one estimate of the wait, and spare a leaf that is behind

`Peer` had 24 mutable fields, about one for each past bug, and the choice of a replica added five kinds of penalty.
Two slow nodes of three still cost answers. And no simulation had the target's width, rate and ticks together.
Every simulated figure here is from one seed.

## What was kept of a peer

[The manual](../docs/internals/query-path.md#who-is-asked) has the result: liveness, a wait that fades, and an account. The wait replaced the flags for having declined, with its back-off, for sitting on work, and for having missed a hedge.
The code is no shorter. Trials stay, since nothing else tells a slow rack from a query that is slow everywhere. So does a leaf's report of its queue, which admission needs.

| the wait fades at this share of the clock | median, while one node of six stalls for 30 ms in every 50 |
| --- | --- |
| Not remembered, as before | 17.5 ms |
| A half | 17.7 |
| A third. Kept. | 18.3 |
| A quarter | 19.8 |
| An eighth | 20.5 |

Hedging whenever a fellow's wait was under half of the attempt's age looked principled. In overload it about doubled the hedges, and served 1,074 a second against 1,153. The fellow must have no late work as well.

Four changes came from reading the code, and were not timed apart:

- A survivor that stalled for 20 ms counted as silent, and was then sent all that it owed a second time. Work now leaves a silent leaf only for a live one.
- The budget saved up for 40 queries, which at the target is one tick. It now saves the work of 100 ms.
- A peer that is much slower than a fellow gets smaller messages.
- A cancellation no longer costs a probe after 38 ms. With the rest of the rewrite, messages under slow shards fell from 48,000 to 33,400 a second on 66 nodes.

**Wrong guess: the old rules were what missed the target.** With messages of 20 µs, old and new gave the same share of good answers under every fault, to within half a point.

## Messages are what a survivor lacks time for

[On real machines](one-core-machines.md) a message costs a leaf about 200 µs, ahead of any search. A survivor got a call at every asker's every tick, and a probe with every other one.
The model has 30 such leaves, 12 coordinators and ticks of 17.6 ms. Each second two replicas of one copyset pause for 300 ms. Cells are the share of good answers.

| | 20,000 a second, jobs of 45 µs | 25,000, jobs of 55 µs |
| --- | --- | --- |
| Before | 89.3% | 69.4% |
| A leaf that is behind gets a call at every second tick, fewer probes, and later hedges | 99.6% | 80.7% |
| That without the spacing of calls and probes | | 71.2% |
| Without that of probes | | 77.1% |
| Without the later hedges | 99.2% | 80.5% |
| At every third tick. Kept, but for a hedge that would expire. | 99.4% | 86.6% |

Not probing for work that had been hedged away saved 2% of the messages. But a slow copyset then caused refusals, since admission learns from probes that it has no queue.

A pilot now has 80 ms, and not a tick and 20. On the real machines it was late just when the cluster was busy, and left its query three times as dear. The model has no floors, so that is not measured.

## The window

After a second's burst on a survivor, refusals went on for 356 ms.

| change, each on top of the last that was kept | refusals end after | against it |
| --- | --- | --- |
| Remember a queue for 80 ms, and not by a fading peak. Kept. | 341 ms | |
| Bound the window by the recent peak in flight | 300 | It overshot, and served a third of its capacity for 150 ms. |
| A full waiting room once the queue has gone. Kept. | 250 | |
| Grow by one less the cube of the pressure | 100 | 1% of admitted queries were partial at three times goodput. |
| Grow by whole steps whenever there is no queue. Kept. | 100 | Up to 0.6% were partial, until a query's patience for the window was halved under strain. Now it is under 0.1%. |

With the spacing above it is 80 to 140 ms. Letting queries use 70% of their time before the window narrows, and not half, turned 89.5% into 92.1% in the model's bursts. With a wider window too, 5% of admitted queries were partial in a lasting overload, so it was left out.
Starting the newest query whenever the oldest had less time than three queues changed nothing.

Searches with a timeout of 10 s could spend half of it in the leaves' queues, and each tick walked all of them. They now narrow the window as usual ones do, and old calls are looked at every 50 ms.

## Placement

264 leaves at 25,000 a second, with messages of 20 µs and no pilots, for 2 s, before the spacing. Each cell is the share of good answers with a rack stopped, and with two replicas of one copyset killed.

| a job on all of a leaf's shards | one copyset a node | two |
| --- | --- | --- |
| 24 µs | 100%, 100% | 99.99%, 100% |
| 41 µs, of which 33 are fixed | 100%, 72% | 89.5%, 82.5% |
| 50 µs, of which 10 are fixed | 90%, 63% | 98.3%, 100% |

Two copysets cost 40 to 55% more messages and 10 ms at the median. They help only where half of the shards cost about half, which is the case of large shards. So the default stays two, and small corpora on many machines should use one.

## The faults at the target's width

`PeakStudy` with all of the above: 264 leaves whose speeds differ twofold, one copyset each, 25,000 queries a second, slow shards, pilots, and messages of 200 µs. It has no writes, collections or compiling, and no slow first packets.

| good answers | jobs of 24 µs | of 43 µs |
| --- | --- | --- |
| Pauses, 20 s | 100.000% | 99.17% |
| A rack stopped for half of 3 s | 100% | 89.0% |
| A rack behind, 3 s | 100% | 84.2% |
| Three stalled disks and three nodes cut off, 3 s | 100% | 99.91% |
| Two replicas of a copyset killed, 3 s | 99.999% | 54.3% |
| A rack that returns twenty times slower, 3 s | 100% | 82.6% |

Pilots and hedges together add 5 to 6.5% to the shard searches on the left. Our first such runs lost their whole first second. That was the model's fault: it ran an unused relay on every leaf, and each probed all the others.

## What a query costs its coordinator

`AskerCostStudy` has 88 copysets, slow shards and about 100 hits above the floor. Each part made two new sets of shards, and now flips bits in a `ShardTally`.
Garbage fell from 219 to 84 KB a query, and time from 114 to 92 µs in one pair of runs on a busy machine, where a third run took 60. That is under a fifth of a core with 12 coordinators.
Copying the 7 KB of its messages and touching each part twice would take about 10 µs, by estimate. A third of the time goes to decoding and merging hits.
A two-byte form for an empty result would save under a sixth of a reply's bytes, and was not built.

On leaves, `ShardSet.contains` searched the runs for each candidate, which was 22% of the search threads' time under slow shards. By a bit it takes 3.5 ns against 11.8.

## One machine

Six nodes, a million documents and *unique* queries on a quiet machine of 32 cores, in three runs by turns, with steps of 8 s that began 30 s after the load. **The target of twice `f9b1651` is missed.**

| | `f9b1651` | `53b63559` |
| --- | --- | --- |
| Clean | met 18,000 a second, the highest tried | served 12,300 to 14,600 of 20,000 |
| Slow shards and pauses | met 12,000, the highest tried | served 12,200 to 12,800 of 16,000, and 8,100 to 11,500 of 32,000 |

The cores were full, and from 30,000 on the driver fell behind. Search threads took half of the time, clients' threads an eighth, and the askers' loops 6%. So routing cannot close that gap.
