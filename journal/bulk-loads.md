# Where a bulk load waits

At `b975c48`, on six cores, most takedowns beside a load failed, searches were half empty, and bulks within the stated limits killed nodes.

## The cause

A whole bulk entered the replicas at once. Its 43 MB went into the links, the log and the index in order of arrival, and a takedown went behind them.
A store that had no reply after 400 ms was encoded and sent again, to every replica that had not answered, so the slower a node was the more it was sent.
Whichever replica was last got a mark, and could answer no search until it had indexed the backlog. Each queue had a limit, in raw bytes and without regard to the heap.

## What we chose

The load waits where waiting is free: in the sender's socket, and then in the coordinator, where a write can still be refused for certain.
A put holds its place in a small window until it is searchable. So nothing above the index has to estimate what a document costs: a costly one holds its place for longer.
The limits are in [overload.md](../docs/operations/overload.md#bulk-loads).

A removal still met the puts ahead of it whenever the index waited for a fold, which takes seconds. Three ways past that were weighed, and only the last was built.

| option | why not |
| --- | --- |
| Keep puts out of the log until the index has room | The store would have to predict its own waits, and one 32 MiB document would still hold up the frames behind it. |
| A second log for removals | Positions, marks, cursors and the stored format would all double. |
| One log, in which removals are indexed and confirmed by themselves | Chosen. A confirmation may now name a position beyond the searchable end. |

That last point has a trap. A proof by a peer follows the peer's log to its end, and would miss the takedown beyond it. So a follower's request now waits for every confirmed frame.
`BulkLoadTest` and the mutant `peer-proof-misses-early-removal` hold that rule.

A longer default timeout for bulks would have been simpler than restarting it on progress, but a bulk without a majority would then have hung for a minute.

## The window was not enough

With it no item failed and no node died, but searches were still missing. These are trials of `benchmarks/bulk-load` on six cores at 1,500 searches a second, one run of 14 s each, three clusters at a time on one machine, with the query path of `b975c48`.
Each cell gives the share of removals and of searches that were in time.

| beside the window | `load` | `numbers` |
| --- | --- | --- |
| No thread priorities at all | 89.0%, 71.9% | 94.4%, 64.4% |
| Searches at full priority, short turns for all threads (P) | 97.5%, 92.3% | 98.7%, 95.6% |
| 80 ms for the controllers in place of 25 (E) | 99.95%, 42.2% | 98.4%, 89.5% |
| E, and a window of 64 KiB | 100%, 100% | 99.97%, 99.76% |
| E, P, and one thread each to analyze and to fold (T) | 100%, 100% | 100%, 99.99% |
| The same again, with T only while searches come and E only after an answer | 100%, 100% | 100%, 99.89% |
| That with searches 2 below full priority and the usual turns | 100%, 99.71% | 99.73%, 99.63% |

E cut the proofs by a peer from about 300 to 3, and the declined proofs with them. Such a proof needs the peer's whole backlog, so it is slowest just when a busy machine makes the controllers late.
The rest was want of processor time: priorities cannot help while a low-priority thread holds up a safepoint. T won over the small window because it costs nothing when nobody searches, where a load ran at 13 MB/s against 5.

## Wrong guesses

- We read the first trial on each fresh virtual machine as a result. Whatever its settings, threads took 200 to 500 ms to reach a safepoint, and a few percent of removals were late. Later trials on the same machine took under 100 ms. We take the cause to be memory that the host had not yet backed. Those trials are left out above, and the published figures touch the machine's memory first.
- We thought that the index already counted by analyzed size. For tables of numbers it counted a fraction of what folding and packing then took. With 2 GB, 1.2 GB was live and each node had full collections, some two in a row. Charging for terms beyond what prose has brought that to 0.7 GB and none.

## On the new index it missed

The trials above were of the index and the query path of `b975c48`. Both were replaced before a comparison of three runs, in which 96 to 100% of removals and 94 to 100% of searches were in time.
Removals and searches have the same tail, of 300 to 600 ms, with few marks or proofs by a peer, which points to whole nodes stalling and not to a queue.
Collections took 3 to 9 s of each run over the three nodes, against 1 to 3 s in the last trials, and the machine's host was busier. We have not told those two apart.

## Collections, and full processors

The logs of safepoints showed both at work. In a load of numbers each node's young generation had shrunk to 40 MB, and three nodes spent 20 s at safepoints and 5 s reaching them in a run of 90 s.
But on a quiet machine no pause passed 70 ms, while the median search took 15 to 49 ms, which we read as six full cores. On the busy machine, compiling alone took 1.5 of them throughout.

These are single trials of `numbers`, with the share of removals and of searches in time. On the busy machine, other programs kept five times as many threads runnable as it had cores.

| trial | quiet machine | busy machine |
| --- | --- | --- |
| G1, as it was | | 96.8%, 85.8% |
| G1 with a quarter of the heap young, touched beforehand | | 97.0%, 95.9%, with pauses of 200 ms |
| G1, with no object for a term that occurs once (`5deda60`, as in all of the quiet trials) | 100%, 98.7% | 98.0%, 95.6% |
| That with a window of 128 KiB | 99.97%, 99.1% | |
| That with no Java thread at a lower priority | 97.3%, 94.1% | |
| Generational Shenandoah | 97.2 to 99.3%, 94.4 to 98.0% | 100%, 99.96% |
| ZGC | 99.7 to 100%, 99.2 to 100% | 100%, 99.91% |

The busy machine misled us: there a concurrent collector looked like the whole cure, because its pauses wait for no starved thread. On the quiet one, each trial's misses followed the processor time that it used.
A smaller window did not slow the load at all, since one thread's analysis was the limit, and not the round trip.

The collectors' cost was measured with `benchmarks/goodput` on three nodes and ten cores, in three short runs. At its best rate a query took 1.27 to 1.63 ms of processor time with G1, 1.35 to 1.40 with ZGC, and 2.0 to 3.4 with Shenandoah, which never got as far.
At like rates ZGC took about 6% more than G1.

## Pacing by the searches

So the load must leave some processor time unused, and only the searches can say how much. `LoadPacer` halves the rate of bulks when searches are slow, and raises it by 3% when they are not.

| where to pace | why not |
| --- | --- |
| In the index, which sees every search | It cannot tell a bulk from the ordinary writes that have 250 ms too. |
| By the lateness of a node's loops | A coordinator on its own machine would never see the data nodes' trouble. |
| At the coordinator, by its searches' times | Chosen. It misses searches that go only to other coordinators, and it holds a load at its least rate beside searches that are slow by nature. |

With it, removals met the target in eight runs of nine, and searches in five, against one run before. The worst share of searches rose from 93.9 to 99.5%.
Opinions now load at 1 to 3 MB/s beside those searches, where they loaded at 5 to 7. Single trials on the busy machine, with a fall of 30% (`d4300db`), had loaded 4 to 22 MB/s with 99.74 to 100% of searches in time. We cannot explain that gap.

G1 stayed. One paced run with ZGC had every removal in time, and 99.87, 99.85 and 99.93% of searches, which is no better.
That is also a clue: two thirds of the remaining misses are 429s, mostly in runs whose 99.9th percentile was under 220 ms, and they come with either collector and with the load near its least rate.
So the next place to look is admission, which seems to refuse searches after a short stall that they would have survived. The 1,500 searches a second may also be over a third of a cold node's goodput.

## A silent wait stored documents twice

Waiting had a price that we missed. The stock npm client resends after 30 s of silence, and the server also ran the bulks whose senders had gone: 200 bulks at once, with 10,000 documents without ids, stored 12,200.

| option | why not |
| --- | --- |
| Answer 429 before the shortest stock timeout, 10 s | Loads would fail again where they should slow down. |
| Send `100 Continue` or `102` again and again | Python's client takes a 102 for the answer, and we could not count on proxies to pass either. |
| Send the 200 early, and spaces until the JSON is ready | Chosen. A bulk that has been parsed is always a 200. |

A bulk that is still waiting for room cannot be promised a 200, so its client may time out. That is harmless if the bulk then never begins. After a long silence the server therefore sends the head, waits 250 ms, and begins only if the connection is still open.
The same 200 bulks then stored 10,000 documents, with 144 of the bulks resent and none failed.

## The refusals, at first

Two more runs of the numbers load at `3f9dfd7`, on a machine that other work kept busy, met both targets narrowly (removals 99.97 and 100%, searches
99.93 and 99.97%) and had no 429 at all. So they say nothing of the refusals, and the script now counts each source of them.
In the second, the longest pauses were not collections but waits to *reach* a safepoint, of up to 119 ms. A thread of low priority
that is off its core would do that, and so would the busy machine. We have not told the two apart.

## At a true third of goodput

The 1,500 searches a second were far under a third: a warm cluster met 20,000. But after 15 s of warm-up the compiler still took two of the six cores, so the script now warms up for 60 s.
In one run of the old rules at 4,000 a second, 155 of 6,958 refusals were the coordinator's and none a data node's. The rest were the HTTP door's, which [has been replaced](admission-window.md).

At 8,000 a second the misses then came in the first two seconds of a load.

| cause | how we knew | remedy |
| --- | --- | --- |
| The script's loaders held back its own searches. | They were sent up to 451 ms late. | Loaders run at the lowest priority. |
| The pace that suited prose carried over to numbers. | Three runs of four missed in the second second of numbers. | The pace starts again after a rest. None of four has missed there since. |
| The first large bodies touched new pages of the heap. | Collections of 100 ms that were mostly system time. Only a cluster's first bulks missed. | `cluster up` touches a heap of 2 GB at the start. None of three has missed there since. |

One trial of `bulks` with ZGC had a 99.9th percentile of 53 ms, and G1 with a fixed young generation then had 46, so G1 stayed.

That left two failures late in a load of numbers: a stall of 300 ms in one run of three, and the death of all three nodes in another. [The heap had holes in its limits](heap-in-a-load.md).
With those closed no node died in [three more runs](runs/beside-a-load.md), but searches again missed for two seconds in one of them.
In those seconds all three nodes paused to finish marking, for 51 to 125 ms: they take the same writes, so their collections fall together. The machine was three times oversubscribed, and we have not told the two causes apart.

## The miss beside numbers is not the busy machine's

At `d4f309b`, with a load average of 61 to 109, searches beside numbers were 100, 100 and 99.21% complete. In that miss all three nodes paused to finish marking, for 51 to 125 ms.
On a machine that ran nothing else, at `09f6d22`, they were 99.78, 99.89 and 100%, and each miss was again a single second. Those runs' pauses were not kept.

## The pause that ends a marking

These trials had three nodes on three cores and the clients on a fourth, on a machine that others kept busy. The collector's log of phases named the cause at once.
Marking ended every 20 s or so beside numbers, since large arrays set it off. Of 2,166 ms in 23 such pauses, 1,979 were *class unloading*, which cleans every compiled method, and a node has 18,000. No class was there to unload.
The pause's own work is a few ms. Its threads also had only a quarter of a core: 40 ms of processor time took 150.

| change, each by itself | before | after |
| --- | --- | --- |
| `-XX:-ClassUnloadingWithConcurrentMark`: that pause's median and longest, ms | 98, 153 | 3.6, 5.3 |
| Survivors promoted at once, as one node beside another: MB copied in a young pause by its busier thread, median | 43 | 27 |
| The collector's threads at the highest priority, with [the compiler raised](compiling.md#the-compilers-share): young pauses' median and longest, ms | 94, 254 | 12, 26 |

The last row is of searches with no load. Its second run also had the heap touched beforehand and a quieter machine, so the priority's own part is not known.
Compiled code is now freed only by a full collection. It came to 34 MB after 100 s, and the compiler goes quiet, so 400 MB of address space are set aside for it.

The other half of the misses was [cold code](compiling.md). A minute of searches had not been enough to compile a node, and a load then brought all the code of flushes and merges. At 2,000 searches a second, the first change alone left 93.7% complete, in a run that a profiler and a heap count disturbed.
With the compiler's settings too, and the same day's changes to the index, all 88,574 searches and 4,431 removals were in time, and again all 98,825 and 4,942.

A young generation that may shrink to a tenth, with a goal of 20 ms, cut the longest pause from 65 to 40 ms, and paused twice as often. It was left out, since [ordinary writes lost by that](write-latency.md#what-else-a-write-waited-for).

## When three large bodies arrive

On a quiet machine at `6970adc`, 99.97% of 8,000 searches a second were in time beside numbers, and every miss fell in the load's fourth second.
That is when the senders have made their first bodies. In a trial on three cores, with the machine three times oversubscribed, the three bodies of 32 MB were sent between 3.5 and 3.9 s, and searches due from 3.7 to 4.0 s took 240 to 290 ms. No node collected until 4.1 s.
So this stall is not the collector's. The likely cause, not confirmed, is that each node reads its body at the speed of loopback on a loop that also serves searches and outranks the search threads, and then parses it whole. The pacer governs neither.
That trial missed the target: 98.6% of searches and 99.72% of removals were in time. Its other misses came near 30 s, and one safepoint took 245 ms with no collection as long.
The next thing to try is to pace the reading of large bodies while searches come.

Whether a load needs to be as slow as it is beside searches was not settled. From reading, one young pause of over 45 ms on any node makes a step bad and halves the rate, so pauses may set the pace while cores are idle.
