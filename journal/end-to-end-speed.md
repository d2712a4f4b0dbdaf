# Where a whole query's time goes

Today's figures are in [the manual](../docs/performance.md). This file begins with the design that was released as `b975c48`, on the *narrow* workload.

One 32-core virtual machine, 6 nodes, 1 million documents in 1,000 shards, the unique mix with writes. Unless said, each figure is one run with steps of 6 to 8 s.

## After the derived index

Goodput went from about 100 queries a second (`b1459ae`) to 14,500 (`e752ac1`). With 6 shards it was 13,700: the number of shards had stopped mattering. At 14,500 the nodes used 20.6 cores:

| threads | cores |
| --- | --- |
| searching | 7.4 |
| sockets: HTTP, JSON and the codecs | 5.0, of which 1.9 in the kernel |
| replica loops | 1.6 |
| coordinating searches | 1.2 |
| analyzing, packing and folding writes | 2.0 |
| the log, and coordinating writes | 1.1 |
| collection, compiling and control | 1.5 |

No method had more than 7.4% of the samples. With no writes a query costs 0.75 ms, and with them 1.3 to 1.4.

## The driver was the bottleneck, and not where it seemed

Against canned answers on an idle machine, the driver missed 25,000 queries a second: 49% were in time. Against the cluster it was up to 117 ms late, and its bursts drew 429s.

| change | in time | driver's cores |
| --- | --- | --- |
| none | 49% | 4.2 |
| draw queries on another thread, send on ticks, no lock when sending | 44%, 80% | 4.0, 3.5 |
| and a heap of 3 GB mapped in beforehand, with ZGC | 100% | 2.5 |
| the same with G1 | 100% | 2.3 |

The wrong guess was that the pacer had too much to do. ZGC was growing into a 12 GB heap, so allocation kept touching new pages, and the machine's system time was 6.0% against 2.4%. ZGC stayed, since a pause of the driver is charged to the server.

## The nodes' heaps

| | goodput | bulk load, documents a second |
| --- | --- | --- |
| G1, growing as needed | 14,500, 13,700, 13,200 | 23,000, 21,200, 22,900 |
| ZGC, growing as needed | 14,500 | |
| G1, mapped in beforehand | 16,500 | 26,500 |

Only the last figure of the first row had the mended driver, and the last row ran second on the same machine. The gain in loading did not repeat: the next run gave 20,800. `cluster up` now maps in heaps of 4 GB or more when together they take at most a quarter of the memory, so that small machines and the demo are left alone. G1 stayed, as ZGC gained nothing.

## The host matters more than the flags

Three runs of `fe222b5` with steps of 20 s gave 11,200, 8,010 and 15,650, while the machine's cores waited for the host's 8.6%, 10.5% and 0.8% of the time. The nodes used only 15 to 17 of the 32 cores in the first two. Every query needs several nodes' single-threaded loops, so a stalled core probably delays many at once. That was not tested. It also means that the single runs above cannot prove the gain from mapping the heaps in.

Two later sets of three runs, each alternating with `baseline` on a quiet host, show how much is still noise. `18f5902` gave 15,650,
13,240 and 14,800. `184f2fc`, which adds one test of a flag to a write, gave 13,240, 16,550 and 14,000.

## Not done

- **A cache for the busy mix.** It gains nothing from its repeats. Searching is 36% of the nodes' CPU, so a perfect cache of 40% of the queries would save about 14% (calculated).
- **Bulk load.** Folding took 7.1 cores, analysis 5.3, packing 2.4 and collection 2.3. Compiling took 5.2, since the load lasts 45 s and each of six JVMs compiles the same code. Batches of 10,000 were no faster than batches of 2,000. They matter to OpenSearch with 1,000 shards, which loaded 3,800 a second with the small ones (on a host that was short of CPU) and 12,600 with the large.

## The figures published with b975c48

These are for the narrow workload (`--narrow --mix narrow-unique`), with each rate held for 20 s, so they do not compare with the standard workload's.
Heaps were 4 GB, and 6 GB for OpenSearch 3.9.0. *Host wait* is the share of the time that the machine's cores waited for its host's.

**14,000 queries a second** is the median of three runs of commit `184f2fc`. That is 142 times the 98 of the `baseline` tag, commit `3b9c0b7`. The runs alternated on one machine, in this order:

| commit | goodput | lowest rate missed | p50 and p99, ms | write p99, ms | server CPU per query, ms | load, documents a second | host wait |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `3b9c0b7` | 98 | 104 | 61, 142 | 42 | 114 | 16,400 | 3.6% |
| `184f2fc` | 13,240 | 14,000 | 21, 136 | 216 | 1.75 | 23,400 | 1.6% |
| `3b9c0b7` | 98 | 104 | 57, 126 | 34 | 104 | 20,400 | 0.3% |
| `184f2fc` | 16,550 | 17,500 | 30, 160 | 236 | 1.50 | 24,300 | 0.3% |
| `3b9c0b7` | 98 | 104 | 54, 126 | 30 | 92 | 22,100 | 0.0% |
| `184f2fc` | 14,000 | 14,800 | 11, 54 | 104 | 1.51 | 25,700 | 0.0% |

Latency and CPU are those at each run's goodput. The search tries fixed rates, about 6% apart at the end, so separate runs can give the same figure.
The three runs of `184f2fc` checked 4.3 million answers and audited 917 against exhaustive search, and none was stale or wrong.
In their steps above goodput, the highest at 17,500 a second, 98.0% to 99.85% of the queries were good.
The host was fairly quiet. [An earlier commit's runs](#the-host-matters-more-than-the-flags) fell to half their best on a busy one.
`baseline` needs `QUILLSTONE_JAVA_OPTS="-XX:+UnlockDiagnosticVMOptions -XX:-ReduceAllocationMerges"`, which later commits set themselves.

### Beside OpenSearch

OpenSearch ran on other machines of the same kind, not by turns.

Figures marked * are the medians of the three runs of `184f2fc` above. Each of the others is from one earlier run, and Quillstone's are from the earlier commit `a610841`.

| | Quillstone, 1,000 shards | 6 shards | OpenSearch, 1,000 shards | 6 shards | 1 shard |
| --- | --- | --- | --- | --- | --- |
| goodput, queries a second | 14,000* | 15,650 | 14 | 1,610 | 2,200 |
| lowest rate missed | | 16,550 | 22 | 1,700 | 2,330 |
| goodput of the *busy* mix, 40% repeats | 15,650 | | | | |
| server CPU per query at goodput, with writes, ms | 1.51* | 1.3 | 726 | 15.5 | 8.8 |
| median on an idle cluster, ms | 2.6 | 2.5 | 41 | 4.9 | 6.0 |
| bulk load, documents a second | 24,300* | 31,800 | 12,600 | 25,500 | 21,200 |
| disk per document just after the load, all replicas, kB | 7.5* | 6.0 | 6.3 | 6.7 | 7.0 |
| the same a few minutes later, kB | 6.2 | 5.8 | 6.3 | 5.6 | 7.3 |
| stale hits and new versions not found, per 1,000 answers | 0 | 0 | not recorded | 26 | 30 |
| host wait | 0.3%*, and 1.7% for `a610841` | 1.7% | 2.4% | 0.2% | 3.5% |

The search for OpenSearch's goodput with 1,000 shards was cut short, so it lies between 14 and 22. There is no cache of results to serve the busy mix's repeats. The count of stale answers includes the queries that the driver aims at documents just written.

Server CPU per query in milliseconds, in a closed loop with no writes (`a610841`):

| class | Quillstone, 1,000 shards | 6 shards | OpenSearch, 1,000 shards | 6 shards | 1 shard |
| --- | --- | --- | --- | --- | --- |
| OR | 0.88 | 0.78 | 710 | 12.4 | 7.2 |
| AND | 0.60 | 0.53 | 528 | 7.7 | 4.6 |
| phrase | 0.54 | 0.48 | 521 | 8.5 | 6.0 |
| phrase of common words | 0.96 | 0.82 | 704 | 67.6 | 67.3 |
| Boolean | 0.83 | 0.81 | 687 | 13.0 | 10.2 |
| long Boolean | 1.62 | 1.82 | 823 | 17.4 | 14.8 |
| **all** | **0.75** | **0.75** | **679** | **12.4** | **8.3** |

The targets then missed were `baseline` at ten times OpenSearch with 1,000 shards (4.5 times, 7 at most), and a bulk load at twice its rate (1.86 to 2.04).
Six nodes with 1,000 shards were ready in 13 s, and a node had 80 threads and 107 open files (`a610841`).

### Longer runs, TLS, memory and the driver

| what | commit | result, from one run |
| --- | --- | --- |
| 200 s at 10,960 queries a second, 80% of that run's goodput | `e4efca9` | No miss in 2.2 million queries. p99 was 49 ms, and 78 ms for writes. A [30-minute run](runs/store.md) was at 6,000 a second. |
| TLS and API keys (`cluster up --secure`), steps of 8 s | `e4efca9` | Goodput 13,270 against 13,700 without, which is within the noise. CPU per query 1.62 ms against 1.40. |
| a node's memory after the load and two minutes at goodput | `a610841` | 5.8 GB, the heap included, and 1.2 GB of mapped files. |
| the driver against `bench canned`, for 6 s | `3567d9a` | 25,000 queries and 6,000 writes a second on 2.5 cores, and at most 10 ms late for 99.9% of them. It needs the [heap options](../docs/internals/bench.md#goodput) that `benchmarks/goodput` gives it. |

At `184f2fc`'s goodput the driver took about 2 of the 32 cores, and was at most 7 ms late for 99.9% of the requests, so it was not the limit.

## Measuring the mapped index on the standard workload

Six alternating runs had to fit in half an hour, so trials were 3 s and holds 10 s. What went wrong with that plan:

- **We guessed too high.** A rough trial had met 12,000 *busy* queries a second, so each search began at 14,000, where 61 to 70% were good. Every run thus began with two steps of overload.
  In one, writes went on missing at 7,168 and 3,670 while every query was good, and the search ended at 1,835. A backlog from the overload or from the load's merges would explain it. Neither was tested. The run is reported as it came.
- **One search set the next one's first rate,** so that run's next two figures are only lower bounds.
- **We expected one shard to be OpenSearch's best layout.** It has the most capacity, but 0.1 to 0.2% of the queries were late at most rates from 739 to 2,383, which is just over the line. The ratio to OpenSearch is therefore 7.6 at 99.9% and about 3.4 at 99.8%.

### The figures of ee25ee5

Those runs gave 1,835, 9,276 and 8,014 *busy* queries a second, and 4,200 or more, 5,263 and 6,011 with slow shards and pauses. *Unique* had a median of 7,895, *pages* of 3,200, and the load of 31,000 documents a second.
OpenSearch with 1, 6 and 12 shards held 684, 1,057 and 905 *busy*, and 645, 1,250 and 886 *unique*. For *pages*, 6 shards were 99% good at 200 and missed 99.9% at every rate down to 102, at 130 ms of CPU a query.

### Measuring again, at dcdbe5a

- **The warm-up changed as well as the code.** For a minute after a load the nodes compile and merge, so they now get 70 s at half of goodput first. No *busy* run collapsed. Part of the rise from 8,014 to 13,240 may be this, as `ee25ee5` was not run again.
- **A 3 s trial flatters.** Two of three 60 s holds failed at the trial's rate, and were met 7% lower. One run with faults failed all three of its holds. It was not repeated.
- **Result pages did not gain:** 3,360 against 3,200, at 7 ms of CPU against 6.4, on different machines.
- **We gave OpenSearch too little time.** Its *pages* came last in each run, and was cut off with 6 shards and with 1. Twenty-four shards served under half of what 6 did.

## Figures that later runs replaced

- **Result pages at `dcdbe5a`** held 3,360, 3,400 and 2,720 a second for 10 s, at 7.1, 6.8 and 7.3 ms of CPU a query and a write p99 of 26 to 34 ms. OpenSearch with 24 shards was 99% good at 102, and missed 84.
- **Beside bulk loads at `09f6d22`,** at 8,000 searches a second, searches beside numbers were 99.78, 99.89 and 100% complete, and all else was 100%. The loads went at 2.7 to 7.2 MB a second.
- **Full-size shards at `0f4d42a`,** on the narrow mix with `--pilot-rank 5`, took 245 µs with the floor, 697 with none and 715 for `b975c48`: a ratio of 0.375 to 0.396 with the pilot.
  `1cf032d` has a worse ratio with `--pilot-rank 2` on another machine. The build, the floors and the machine all differ, so the cause is not known.

## Measuring 1cf032d on a busy host

[Six alternating runs](runs/one-machine.md#on-a-busy-host) were meant to show what the cheaper queries gain in goodput. They cannot, since the host took 1.6 to 32% of the cores' time, and a different share in each run.
Ten minutes earlier, another such machine had lost 0.2%.

- **Read the steal time before the long runs begin.** We read it only at their end, when no time was left.
- **Four trials cannot recover from a guess that is too high.** The strides grow, so 18,000 went to 14,400, 9,216 and 4,719, and two runs report that last rate.
- **The quietest run is not explained.** With 1.6% of steal on average, `509da8f` held no clean rate down to 10,079. Its warming was 20 s shorter than `dcdbe5a`'s, and steal was not recorded for each hold.
- **The driver ran out of open files** once, after three trials far above goodput, and could not save its ledger. Which files it held was not established.
