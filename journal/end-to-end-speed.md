# Where a whole query's time goes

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
