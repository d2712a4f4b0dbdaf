# Warming up

An idle node now also [practises](practice.md), which came after all of this.

A new JVM is slow for far longer than a deadline. The HTTP side of a search cost 213 to 224 µs over its first 20,000 requests, and about 50 once compiled.
After 40 s of load the optimizing compiler still took 29% of a node's processor time.

The warm-up reached only the HTTP server and the searcher. It left out `scatter` and its codecs, a node without the coordinator's role skipped
the first part, and a leaf took searches before its searcher was warm.

## What to exercise

| option | outcome |
| --- | --- |
| Searches of the real cluster | Kept, as `ReadinessProbe`, for the connections and the marks. They cannot make a shard slow, and a thousand nodes cannot all send many. |
| A miniature cluster in the process, over sockets | Not built. It would open ports that no certificate guards. |
| The same, passing encoded messages in memory | Chosen. Its shards are slow, unproven or silent in turn, so hedges, reroutes and partial answers all run. |

With it, a node loaded 9,961 classes before it was ready and 124 under the load that followed, about 70 of them for writes. The write path below HTTP is not warmed.

`benchmarks/cold-start --rate 3000 --seconds 38` on a quiet 32-core machine, three alternating runs:

| queries not complete in time | before (`bf43490`) | with the miniature cluster |
| --- | --- | --- |
| while three nodes restart in turn | 0 of 179,625 | 0 of 188,907 |
| after a restart of all, from the second after the last is ready | 0 of 63,137 | 0 of 54,239 |
| seconds until all are ready | 7.9, 9.0, 7.1 | 8.2, 8.5, 6.9 |

So this benchmark shows no gain: with ten cores a node, the readiness probe was already enough. The change is kept for data nodes and relays, which
that probe does not hold back, and its worth on small machines is unmeasured. Under a load that never stops, both builds miss
queries for two or three seconds while only some nodes are ready, and that is left out of the second row.

## The ahead-of-time cache and the compiler's settings

Three nodes with the former index, from their start through 40 s at 600 queries a second. The variants ran side by side on a machine that was
overloaded, so only processor time means anything. Seconds for each node, in two runs, each beside its own baseline:

| | until ready | in all | of that, compiling |
| --- | --- | --- | --- |
| as it is | 12.8, 11.8 | 94, 93 | 38, 40 |
| JDK 25's cache, trained on the same load | 11.7, 10.4 | 82, 84 | 33, 35 |
| as it is | 13.1, 12.6 | 99, 101 | 40, 42 |
| `InlineSmallCode=1000`, `FreqInlineSize=150`, `MaxInlineLevel=9` | 11.8, 11.5 | 89, 89 | 33, 33 |

Neither was used then, and [a later comparison](compiling.md) chose milder limits. The cache holds profiles and no compiled code, so the compiler's work comes sooner and hardly shrinks. The incubating vector module
also turns off its linking of classes, which we had hoped most from. For a tenth it would need a training run and 72 MB for each build and JDK.
Less inlining saves as much for nothing, but its cost to the ranker's compiled speed was not measured, and that lasts for good.

## One core

With one core a node, "ready" meant little: after a restart of all three, they served almost nothing for 4 s. Complete answers a second, of 2,500 offered, in single runs on a busy machine:

| | in the 5th second | 15th | 22nd |
| --- | --- | --- | --- |
| As it was | 177 | 424 | 376 |
| The compiler at normal priority. Kept. | 91 | 416 | 895 |
| Less inlining (`InlineSmallCode=1000`, `FreqInlineSize=120`, `MaxInlineLevel=9`) | 99 | 776 | 1,258 |
| Both | 283 | 1,171 | 1,217 |
| No optimizing compiler at all | 1,147 | | |

The last row shows that code which is being profiled is the slow part, and it stays so until the optimizing compiler gets to it. Less inlining lost no capacity on 50,000 documents in two runs each.
[compiling.md](compiling.md) measures its cost.

At 100 queries a second, 73% of the first 8 s were complete. A warm-up of 16 s in place of 2 made that 95%, with nearly all misses in the first second: the rehearsal's words were in no document, so no real postings had been read.
With 12 s and words from the archive it is 99.4 to 99.5%, in three runs. Counting the common words, which begins with the first queries, takes most of such a node's search thread meanwhile.

## Doing without it

`warm-up=false` is for clusters that live for minutes and serve no one, as on a laptop or in an application's tests. With three nodes on four cores, a start takes 7.6 s of processor time for each node in place of 21,
and 410 MB in place of 760. It is on by default because a cold node's first searches miss their deadline. A coordinator still rehearses on the real shards, which its readiness rests on.

## The first slow shard

A warm cluster missed a step when slow shards began. The miniature cluster has slow shards, so we expected little to be left. But its leaves are stand-ins, and the real ones had never divided a job.

Three nodes served 1,000 clean queries a second for 140 s, and then slow shards began. `-Xlog:deoptimization` showed what a node threw away in the next second: most of the path from the leaf's loop to the ranker, which met a new class of job, and the hedger's branch for stragglers.

| | traps in that second | those outside the list of injected faults |
| --- | --- | --- |
| Before, on one node | 86 | 64 |
| With the drill, on each of three | 17 to 19 | 4 to 13 |

The builds also differ by other work on the query path. In the *drill*, one in 100 of a node's first 30,000 real jobs answers one shard 20 ms late, if it has 180 ms left. So the real leaf, sockets and hedger have met a straggler before they are compiled.
Those queries take one hedge longer. Pauses are not drilled, and what the drill gains in goodput is not measured. `perf/scripts/warming` is there to show that.

| not built | why |
| --- | --- |
| Rehearse searches during a load | The compiler needs 40 s of CPU on each node, and the load would pay for it. |
| A longer warm-up at the start | It [reaches other methods](compiling.md#ready) than real searches do. |

## After a load, and through a rolling restart

The aim is 70% of the warm goodput 20 s after a load, and through a rolling restart. **Both are missed.**
This is one run of `perf/scripts/warming 13000 --warm 16000,19000,22000 --restart 70` on `863f660a`: 6 nodes, 1,000,000 documents and 32 cores, which waited for their host 12% of the time.

| in this order | good in each 5 s, % |
| --- | --- |
| 13,000 a second from the end of the load, with slow shards and pauses | 0, 2, 8, 13, 12, 26, 23, 36 |
| Then 16,000; 19,000; 22,000 | 20, 46; 33, 39; 41, 53 |
| Then 13,000 with slow shards, while the nodes restart in turn, which took 91 s | 100, 95, 87, 62, 49, 30, 29, 33, 36, 29, 47, 58, 51, 46 |

The cluster was still speeding up after 75 s, so its warm goodput is not known, only that it then served 13,000. The driver was cold in the first row too.
No earlier build was run beside it, and no profile was taken. The suspects are the compilers' share of an overloaded machine, the merges that follow a load, and health that turns green while a node is still cold.

## A head start for the compilers

Two of those suspects were right. An optimizing compiler's thread had a third of a core, whatever the node had, so the 45 s of work took over a minute.
And a node counted as cold only while it filled 60% of its cores, which one of many cores never does, since the askers avoid it. So six restarts took 91 s, and left every node cold.

- `HeadStart` puts the compilers before all other work for their first 75 s, while the node searches.
- `ColdStart` takes its shares of two cores at most.

[The same runs as for the cost of a query](runs/cold-nodes-and-overhead.md), by turns with `622e13dd`. Cells are the percentage that was good in each 5 s of 13,000 a second, with slow shards and pauses, from the end of a load. The driver starts cold too.

| | 0 s | 5 | 10 | 15 | 20 | 25 | 30 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `622e13dd` | 0, 0, 0 | 3, 3, 4 | 4, 7, 11 | 14, 26, 27 | 26, 33, 40 | 28, 42, 49 | 33, 47, 62 |
| `24a983f9` | 0, 0, 0 | 2, 4, 5 | 18, 29, 35 | 45, 54, 57 | **61, 83, 79** | 80, 90, 99 | 86, 97, 100 |

The warm goodput was not searched for. That cluster met 11,000 and missed 16,000, so after 20 s it served 50 to 67% of the latter. **The aim of 70% is near, and not shown to be met.**
From 10 to 20 s the compilers took 14 of the 32 cores, against 6 to 8, and after 30 s they took 1 or 2, against 5 to 8.

| a rolling restart, at 13,000 a second with slow shards | nodes restarted | yellow after each, s | the worst 5 s | their mean |
| --- | --- | --- | --- | --- |
| A quiet host | 3 | 34 to 37 | 99.5% | 99.98% |
| A host that took 2% of the time | 2 | 47 to 54 | 72% | 93% |

The price is the restart's length: 40 to 60 s a node under such a load, where it was 15. The two changes were not measured apart.

**The head start at first held during a load too,** which then ran at three quarters of `622e13dd`'s speed, against 0.85 to 1 in earlier pairs. So it now needs searches. That is a guess at the cause: on four cores the two forms loaded 5,150 and 4,960 documents a second, and `622e13dd` 4,990. The figures above are from before that change.

| not built | why |
| --- | --- |
| JDK 25's cache with method profiles | [Tried twice](compiling.md#less-work), for a tenth. It holds no compiled code, and needs a training run for each build and JDK. |
| A share that grows on a timer | Askers already avoid a slow leaf. A restarted node's own leaf got little for 35 s, with no miss after the first 20. |
| Rehearse on the real index after a load | Real searches come at once in this test, and the compilers are the limit. |

## What the first minute is spent on

Six nodes on 32 cores got 16,000 queries a second with slow shards, from a cold driver that started as a load of a million ended. Each row is one run, on hosts that differed. The first is with [merges of 12 flushes in the load](load-speed.md#the-merges-that-a-short-load-did-not-need).

| good answers a second, from | 10 s | 15 | 20 | 25 | 30 | 35 |
| --- | --- | --- | --- | --- | --- | --- |
| 12 flushes | 1,250 | 2,640 | 6,170 | 8,710 | 9,930 | 11,180 |
| **30 flushes, as now** | 270 | 2,450 | 4,990 | 7,540 | 9,040 | 10,070 |
| That on a host that took 6% of the time | 0 | 20 | 170 | 1,620 | 4,840 | 4,580 |
| That with only the merges that searches earn | 860 | 1,460 | 2,600 | 5,100 | 6,720 | 7,210 |
| That with twice the compiler threads | 80 | 600 | 4,230 | 7,180 | 9,240 | 10,050 |
| That with a first census in large rounds | 130 | 350 | 2,140 | 6,020 | | |
| `622e13dd` | 350 | 1,710 | 2,970 | 4,780 | 5,980 | 7,000 |

In the second row four nodes had trial limits on traps or inlining, which changed little. **70% after 20 s is missed:** it is about a third of what was offered, and the faster load has cost some seconds here.

- **The compilers** take 10 to 12 cores from 5 s to 25, or 50 s a node. Less inlining saves a third of that, [at a price](compiling.md#less-work). Fewer passes over loops made the ranker several times as dear.
- **Merges** take 15 to 23 cores while the driver starts, and then 3 or 4.
- **The first census** is not done for some 20 s, and until then every query surveys. In a profile on a starved host it was 57% of the search threads' samples, surveys 19% and ranking 20%. So the ranker is slow to get hot.

The commit "Take a first census in a few large rounds" asks for 16,384 words a round, and rests less. On four busy cores the table was full after 18 s in place of 33, in one run each. But it took the 99th percentile of `DeadlineUnderFaultsTest` with relays and slow shards past its 100 ms, to 100.8.
With the rests put back, the table took over 20 s on 32 cores, as in the sixth row. So it was removed. The form without rests was not run there, and is the next thing to try.

| seconds after a restarted node's start, each a single restart | `622e13dd` | now |
| --- | --- | --- |
| It ranks: killed just after a load; then a second node; at 3,000 a second | 21.3; 13.4 | 20.4; 9.9 |
| It ranks: killed; then another stopped; at 10,000 a second | 9.0; 11.5 | 12.0; 8.4 |
| Health is green after those two | 9.3; 12.0 | 34.2; 30.8 |

So a node searches as soon as it did. A rolling restart is longer only by the 22 s for which `ColdStart` keeps health yellow on purpose.
