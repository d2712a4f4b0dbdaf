# What the compiler costs

A one-core node compiled for 57 s of processor time and needed two minutes of moderate load to be fast. Overload kept it cold.

**Method.** Three nodes held 100,000 or 150,000 standard documents, were restarted, and got the *busy* mix as soon as they were ready. Each had a core's worth of processor, and often its own options, so that variants ran in the same minute.
Times are each thread's processor time. The machine was shared, and its speed changed by up to half from run to run, so compare only within a table. Each row is one run.

## Where it goes

The optimizing compiler (C2) is one queue, and takes the methods with the busiest loops first. After 107 s of overload it had done the index, and almost nothing of HTTP, `scatter` or the links.
Those were still in profiling code, at 3 to 5 ms a query where compiled code takes 0.6. The compiler had a seventh of the core, as one runnable thread among many.

Its work is flat: some 4,400 compilations of 4,000 methods. Reads of mapped memory are 15% of its graphs, three tenths of its time goes to code that later traps, and a tenth to entering loops in mid-run.
At the least it must see each of those methods once, at 4 to 5 ms each, after a few thousand calls in profiling code. So about 20 s of compiling and 10 of running are the floor for one core, without compiled code from an earlier run, which JDK 25 cannot keep.

## Less work

| options | C2, s | the same with the defaults | a warm search against the defaults |
| --- | --- | --- | --- |
| `InlineSmallCode=1000`, `FreqInlineSize=120` | 33 | 48 | |
| Those, and loops compiled later (the three `Tier4` options) | 23 | 40 | 8 to 13% slower |
| Those, with vector helpers always inlined | 34 | about 60, inferred | 0 to 4% slower in the ranking benchmark |
| **1,500 and 200, loops later, helpers inlined. Kept.** | 44 | 57 | 3 to 6% faster in the ranking benchmark; equal in the cluster |
| 500 and 70 | 20 | about 43, inferred | a fifth slower than the first row |

The later loops by themselves saved 13% (24.1 against 27.7 s after 60 s). The tighter limits warm a quarter sooner than the kept ones, but a warm search's cost lasts for good.
For the ranking benchmark, all variants ran at once on the same two cores, twice. Run on a core each, the same options had differed by 24%. With AVX2 only, one such trial was too noisy to rank them.

The second row's loss was one helper that returned a vector. Once it was called and not inlined, each vector became an object, which an allocation profile showed. `VectorCallsTest` now makes the options name every such method.

Lucene's `BooleanQuery.rewrite` was compiled five times, for 9% of the compiler's time. It is now left to the quick compiler.

| tried and dropped | result |
| --- | --- |
| No loop predication by profile, no safepoints in counted loops | A tenth less compiling, and no evidence that the code is as fast. |
| Three times the calls before any method is optimized | Quicker in the first 30 s. But rarer methods stay in profiling code, and all but searching cost a quarter more at 90 s. |
| JDK 25's ahead-of-time cache, trained on the same load | Ready after 20.8 s against 22.1, and 21.7 s of C2 against 23.4. The vector module still turns off its linking of classes. Not worth a training run and 68 MB for each build. |
| No optimizing compiler | Searches stay three to four times as dear. |

## The compiler's share

`CompilerShare` raises a compiler thread while it waits for a core twice as long as it runs. Three one-core nodes of one cluster, offered 1,500 queries a second; µs for a search, and for the rest of a query:

| | after 20 s | 40 s | 60 s |
| --- | --- | --- | --- |
| As it was | 1,336 and 2,368 | 721 and 2,087 | 654 and 2,137 |
| The options of the second row above | 1,225 and 2,845 | 392 and 1,111 | 336 and 1,241 |
| Those, and the share | 345 and 1,432 | 222 and 810 | 233 and 629 |

That run aimed at 44% of the core. It is now a third, since a cold node needs over half of its core even for a light load. A fixed priority would take the cores from searches whenever a load brings new code to compile.
A raised compiler goes on during a collection, so the collector's threads are raised too. Neither happens where the process may not raise a priority.

## Ready

A warm-up of 40 s in place of 12 changed almost nothing: 1,703 of the 1,834 compilations that followed were of methods that it had never brought to the optimizing compiler.
What it cannot reach at all is the real sockets, marks and segments, and the coordinator's 40 searches of the real cluster left those in the interpreter.
That rehearsal now has 40 rounds of eight searches and a read, with a paragraph in every third round, and on one core it may take 25 s.

| three one-core nodes, 150 queries a second from the moment of ready | 40 searches | 40 rounds |
| --- | --- | --- |
| Missed in the first two seconds, when the driver is cold too | 264 | 159 |
| Missed after that, in about 20 s | 430 | 32 |

A first paragraph was still partial on an idle cluster, because vector code allocates until it is compiled. With paragraphs in the rehearsal it took 31 ms, and the first prefix, page, sort, put, delete and takedown 8 to 47.
**A one-core node is still not at full speed when it is ready,** and its writes are not rehearsed.

## Collectors

Each ran as one node of three, at 2,000 queries a second. The cost is a warm node's processor time for searches and the rest, against its neighbour with G1. Collections themselves are under 1% with G1.

| collector | cost | verdict |
| --- | --- | --- |
| Parallel | 3 to 4% less | A full collection stops a node for 300 ms or more, and replicas reach theirs together. |
| ZGC | 4 to 5% more, and 3% for collecting | |
| Generational Shenandoah | 5% more, and 5% for collecting | |

Turning off Netty's leak detection changed nothing that we could measure. Huge pages already cover the heap and the code. The sizes of thread pools were not varied.

## A leaf alone

`perf/scripts/leaf --cold` restarts a data node on one core and asks it 5,000 queries a second with slow shards. In one run, before the table of young documents, it completed 16% in the first 5 s, 99% after 20 s and all after 55.
The compilers took 22 s of its first 75. That is the floor worked out above, so we changed nothing in the warm-up: it is for the askers to give such a node only what it can take.
