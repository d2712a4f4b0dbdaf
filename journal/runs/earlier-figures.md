# Figures of earlier builds

The manual's page on performance, as it stood at `43dd70f5`. It gave the latest figure of each kind, with its commit. Bold figures missed their target. [Today's page](../../docs/performance.md) defines the terms.

## One machine

Six nodes and the driver on one quiet machine of 32 cores, with 1 million documents in 1,000 shards. `9d5cacf5` ran by turns with the release `f9b1651`, at the same rates. Answers were checked and audited.

| highest rate met, in each of three runs | step | queries a second | `f9b1651` | target |
| --- | --- | --- | --- | --- |
| *unique* | 10 s | **18,000; 18,000; 18,000** | 18,000; 21,000; 18,000 | 1.5 times that |
| *busy* | 10 s | **21,000; 21,000; 21,000** | 18,000; 21,000; 18,000 | 1.5 times |
| *unique*, with slow shards and pauses | 18 s | **8,000; none; none** | 12,000; 12,000; 8,000 | twice |
| *busy*, with slow shards and pauses | 12 s | **12,000; 14,000; 14,000** | 14,000; 14,000; 14,000 | twice |

- With slow shards and pauses, *busy* keeps **57 to 67%** of its rate and *unique* at most **44%**, against a target of 80%.
- These are short steps. Expect less from the holds of 60 s that the targets ask for.
- In the third row over 99.99% of queries were good at 12,000, but write p99 was **301 to 479 ms**. That step pauses a controller, and an election then took three times as long as it does now. At 8,000, two runs were 99.7 and 99.87% good.
- With no fault a query takes 1.1 to 1.2 ms of CPU, writes included. Write p99 is then **72 to 139 ms**, against a target of 50.
- From 10 s after a bulk load, **95 to 96%** of 9,000 queries a second were good over 20 s (`1cd4b55b`).

```sh
perf/scripts/steps [--build DIR] unique:40:10:14000,18000,21000,24000 unique+faults:8:18:8000,12000,14000 \
  busy:8:10:18000,21000,24000,27000 busy+faults:8:12:12000,14000,16000
```

Since then the query path has changed. `991c49ec` [ran by turns with release 0.5](one-machine-with-the-beat.md#with-the-kept-pilot-and-prices), three times. Only it met 18,000 a second with no fault. With slow shards and pauses, its worst run had **96.9%** of 16,000 good, against **84.6%**. It loaded **a sixth slower**.

These are single runs of `7eb24884` on another such machine, in steps of 9 s. OpenSearch 3.9.0 had steps of 20 s and 6 shards, its [best of 1, 6 and 24](one-machine.md#opensearch).

| highest rate met | Quillstone | beside it |
| --- | --- | --- |
| *unique* | 21,000 | OpenSearch: 1,500, and the same for *busy* |
| *unique*, with TLS and keys | 21,000, for 4 to 18% more CPU | |
| *unique* on 1 million real passages, a tenth of them distinct | **16,000** | `f9b1651`: 20,000 |
| *pages*, of rates from 6,000 | **none**; it served up to 8,500 | `f9b1651`: none; up to 8,800 |

Goodput needs cores of its own: no rate from 12,000 up was met while a host kept them waiting 3% of the time. [The record](../final-timings.md) has every step.

## The yardstick

27 data machines of 8 cores, 10 coordinators of 4 and 3 controllers of 2, with 20 million documents in 1,000 shards. They were offered 25,000 *unique* queries and 6,000 writes a second, without TLS, in one run of `118270a8`. Every answer was checked, and none was audited.

| fault | seconds | complete in time, against 99.9% | also |
| --- | --- | --- | --- |
| Slow shards and pauses | 180 | **99.79%** | The data machines were 77% busy. **0.0105%** of answers came late. |
| A rack stopped for 10 s | 30 | 99.999% | No write was refused. **11%** more shard searches in the busiest second |
| A rack 30 s behind | 42 | 99.999% | |
| Stalled disks and cut-off nodes | 60 | 99.999% | |
| Two replicas of a shard killed | 60 | 99.998% | |

The hosts took 3% of the data machines' time. [The record](where-the-time-goes.md) has every step, and where the time went.

## Separate machines

**The target of 25,000 queries a second on 2 billion documents is missed.** The largest corpus tried is 200 million, and the largest cluster that has held a rate has 300 data nodes. Each figure is one run of the *unique* mix with slow shards and pauses, without TLS. Every answer was checked, and on 300 machines about 120 were audited against exhaustive search.

| data machines | documents | commit | held for | goodput | target | at the target's rate |
| --- | --- | --- | --- | --- | --- | --- |
| 453 of one core | 3 million in 1,000 shards | `b7158b7d` | 30 s | [**none**](thousand-machines.md); 99.86% good at 9,000 | 12,000 | 95.9 to 99.6% good |
| 300 of one core | 5 million in 1,000 shards | `e0c97ec2` | 180 s | **14,000** | 25,000 | 84% good |
| 300 of two cores, older and on busy hosts | the same | `f2d4f319`, with `2dd5fd04` | 22 s | **none**; 99.89% good at 10,000 and 99.7% at 18,000 | 25,000 | 90% good |
| 100 of 4 cores, with 6 writes for 100 queries | 200 million in 100 shards | `a620fa95` | 25 s | [**8,000**](../a-tenth-of-the-archive.md#three-copysets-a-node) | 10,000 | 99.95 and 99.49% good, for 60 s each |

The 300 of one core also had 12 coordinators, 30 relays and 3 controllers, with 144 cores among them. At 14,000 queries and 3,360 writes a second:

| fault | complete in time | target | slowest answer |
| --- | --- | --- | --- |
| Slow shards and pauses | 99.92% | 99.9% | **461 ms** |
| A rack stopped for 10 s | 100%, with **11%** more shard searches | 99.5%, and 10% | 236 ms |
| A rack 30 s behind, in a wave of takedowns | 100% | 99.9% | 181 ms |
| Stalled disks and cut-off nodes | 99.999% | 99.9% | 237 ms |
| Two replicas of a shard killed | 99.99% | 99.9% | 240 ms |

- Its nodes had been searched for most of ten minutes. After their first 45 s, only **90%** of 11,000 a second were good.
- The 200 million took 24 minutes to load, at the pace of two starved machines.

[`perf/scripts/many-hosts`](../../docs/internals/bench.md#many-hosts) runs such a cluster. [The record](separate-machines.md) has the layouts and every step.

## Overload

Three nodes of one core with every role, on a shared machine, with 50,000 documents and the *busy* mix. Goodput was about 3,500. Each cell is one step of 30 s at `33cfb0d`, and admission has changed since. The target is 80% of goodput served, and no answer after 250 ms.

| complete in time, a second; slowest answer | offered 10,500 | offered 35,000 |
| --- | --- | --- |
| Our client, which holds calls back | 4,040; 219 ms | 4,130; 231 ms |
| A plain client | 5,680; **430 ms** | **1,910**; **295 ms** |

```sh
perf/scripts/overload --cores 1 --docs 50000 --rates 3500,10500,35000   # a plain client: --driver --no-throttling
```

## Ranking

One node's CPU for a top 20, on a shared machine, with both sides run by turns. A range is that of [three runs](../fixed-costs-of-ranking.md#against-f9b1651-itself).

| CPU | corpus | commit | measured | target |
| --- | --- | --- | --- | --- |
| [A whole one-core data node](../cost-of-a-job.md#against-622e13dd), against `622e13dd` | 50,000 documents, 60 writes a second | `6f4c7fef` | 0.91, or 48 µs | 1 |
| 500 shards with no floor, against `622e13dd` | 500,000; 102,000 real passages | `313021f8` | **1.02**; **1.01** | 0.7; 0.8 |
| A hedge of 5 shards in 500, against `622e13dd` | 500,000 | `313021f8` | **1.00** | 0.6 |
| A whole one-core data node, against `f9b1651` | 50,000 documents, 60 writes a second | `6fcd6a71` | **0.65**, or 47 µs | 0.4 |
| A full-size shard with a floor and no pilot, against `f9b1651` | 2 million | `6fcd6a71` | **0.53 to 0.56** | 0.45 |
| 500 shards with no floor, against `f9b1651` | 500,000; 116,000 real passages | `6fcd6a71` | 0.69 to **0.72**; **0.82 to 0.84** | 0.7 |
| The search benchmark game, against `f9b1651` by geometric mean | 116,000 real passages | `6fcd6a71` | **0.93 to 0.94** | 0.71 |
| [A hedge of 5 shards in 500](../cost-of-a-hedge.md), against `f9b1651` | 500,000 | `6fcd6a71` | **0.89 to 0.93** | 0.4 |
| The default total, against none | 500,000 of 1 million; of 20 million | `6fcd6a71` | **1.57**; **1.27** | 1.5; 1.1 |
| [The worst query found](../fixed-costs-of-ranking.md#the-worst-queries), against Lucene | 116,000 real passages | `e06eeaf4` | **2.9 to 3.2** | 2 |

In absolute terms, an earlier format took 177 µs for 500,000 documents where one merged Lucene 10.6 index took 1,237 (`c316faa`).

```sh
perf/scripts/leaf --dir D --core 0 --others 1-3
perf/scripts/ranking --dir D --queries 12000 --lucene-queries 1000 --modes top,floor,hedge,count
```

[`compare-builds`](../../docs/internals/bench.md#comparing-builds) gives the ratios between builds, and `perf/scripts/hunt` finds the worst queries.

## Result pages and features

A page with its exact total and two facets costs a node of 500,000 documents 469 to 586 µs. Snippets for its 20 hits cost 342 to 440 µs more, or under 1.5 ms for whole court opinions (`6aee9ac`, three runs, shared: `perf/scripts/searcher --dir D --queries 4000`).

The table gives OpenSearch 3.9's time over ours, through HTTP from one client, on one to three shared cores. These are waits, and say little about capacity. Scripts that were not kept sent the requests, and `bin/test FeatureBenchmark -Dopensearch=URL` times similar searches.

| feature | corpus | commit | times as fast |
| --- | --- | --- | --- |
| [Filters, aggregations, groups, snippets and score functions](../result-pages.md#beside-opensearch) | 11,300 real documents, and the same as 226,545 passages | `5531eacc` | 1.2 to 4.7. A mean within 20,000 buckets was **0.9**, and 1.2 at `80963d80`. |
| [Intervals, spans and patterns](../proximity.md#beside-opensearch) | the same | `80963d80` | 1.0 to 3.0 |
| Unordered spans of two very common words | the same | `31c00a13` | 1.3 to 3.4 |
| `/s`, against a search within 25 words | the same | `31c00a13` | **0.4 to 0.9**, and **0.3** for two common words |
| [`more_like_this`](../more-like-this.md) | the same | `31c00a13` | **0.6** to 1.5 |
| [Fuzzy words, open phrases and `cross_fields`](../fuzzy-terms.md) | 11,300 real documents | `b9ea1686` | 1.5 to 3.7 |
| [Creations and updates](../conditional-writes.md) | up to 5,000 documents | `0701daff` | 1.9 to 3.5. Eight clients on one document got **0.6**, before updates took turns. |

## Loads and writes

Six new nodes on a quiet machine of 32 cores, one run each at about `28d6f14`. OpenSearch had 12 shards, its best for standard documents. Since then, loads have run at 91 to 96% of `f9b1651`'s speed (`b82d42e4`, three runs by turns).

| documents a second | Quillstone | OpenSearch 3.9.0 |
| --- | --- | --- |
| 1 million standard documents | 48,800 | 32,300, on another such machine |
| 1 million real passages, a tenth of them distinct | 72,900 | 42,200 |
| 64,068 court opinions, 3,538 of them distinct | 7,800 | 3,350 |

With 1 million documents and 11,000 queries a second, a write costs each replica 256 to 284 µs, and its p99 is 30 ms (`b82d42e4`).

```sh
perf/scripts/load-speed [--opensearch LAUNCHER --shards 12] [-- --text FILES --passages]
perf/scripts/write-cost --first-seconds 25 --seconds 50
```

### Beside a load

Three nodes on six quiet cores began with 10,000 opinions, and got 9,400 searches and 100 deletes or takedowns a second beside three kinds of bulk load. In three runs at `1cf032d`, every removal and at least 99.98% of searches were in time. The loads slowed to 2.2 to 4.9 MB a second.

```sh
taskset -c 0-9 perf/scripts/bulk-load OPINIONS.ndjson.gz --docs 10000 --loads load,bulks,numbers --seconds 20 --rate 9400
```

## Memory

A standard document takes about 1,500 bytes of [index memory](../../docs/internals/storage.md#memory) on each replica. The table caps that memory and the page cache together, on three nodes with 1 million documents and 12 quiet cores. Each cell is one short search for goodput.

| goodput of *unique* | no cap | 1,500 bytes | 1,000 | 750 | 500 |
| --- | --- | --- | --- | --- | --- |
| `4c7aeba4` | 9,193 | 9,199 | under 5,600 | 3,029 | 414 |
| `edb50e80`, on a slower host | 4,678, probably too low | not run | 2,852 | 2,382 | 1,439 |

That meets the targets of 80% with room for the index, and 30% with half. At 1,000 bytes, the size of the former index, it is **at most 61%**.

```sh
taskset -c 0-11 perf/scripts/memory-cap --start 3400 --settle 25 --caps 0,0,1500,1000,750,500 -- \
  --duration 3s --hold 8s --max-holds 3 --precision 6 --audit 0 --warm-up 12s --budget 55s
```

## Disk

One copy of a standard document takes about 2,200 bytes (`394a42e0`, 5.9 million documents on a node). Its searchable index is 1,332 to 1,428 of those, and that of a real passage 554 (`919d3ae8`).

Before segment format 6 added about 400 bytes to a standard document, the files were [1.02 times OpenSearch's](store.md#disk), and 1.29 times for passages (`perf/scripts/load-speed --settle 25`). They have not been compared since.

## Upkeep

One run each, unless several figures are given. [The record](store.md) has the full commands.

| task | corpus and machine | command | commit | measured | target |
| --- | --- | --- | --- | --- | --- |
| A killed node searches again | 6 million on the node, 4 cores | `perf/scripts/restart` | `edb50e80` | **11.2**, 7.5 and **11.4** s | 10 |
| Rebuilding a node under load | 13 GB, among the 102 machines | `perf/scripts/many-hosts` | `394a42e0` | **86** MB a second | 100 |
| An erasure pass | 400,000, shared | `ErasureBenchmark` | `20e10423` | **14.6** µs a document, against 30.6 for `6880e6d3` | 10 |
| Closing receipts | 150,000 on three nodes | | `90987c06` | 7,000 a second | 300 |
| A full backup; an incremental one | 1 million on three nodes, quiet | `perf/scripts/upkeep` | `f12fc68a` | 17 s; 6 s | |
| A restore | the same | `perf/scripts/upkeep` | `f12fc68a` | **36,500** documents a second | the load's 42,600 |
| Exporting takedowns; restoring them | 20 million in a 256 MB heap, against a stand-in cluster | `receipts`; `restore` | `578943d1` | 60 s; 145 s | |
| A put among years of deletes | 40 million tombstones, shared | `TombstoneBenchmark` | `3865ea1` | 0.11 ms | |
| Half an hour of writes and erasure | 2.6 million on three nodes, shared | `bench run` | `d3012bcb` | Memory, disk and CPU did not drift. | |

## A wide cluster's parts

| what | setting | command | commit | measured |
| --- | --- | --- | --- | --- |
| Bytes to and from a data node, for a query | 50,000 of 5 million documents | `perf/scripts/leaf` | `c8a4645` | 86 and 70 |
| A coordinator's traffic for 500 writes a second | 1,000 simulated data nodes | `verify/simulation/traffic 1000 15` | `aafaf07` | 6,000 messages and 2.6 MB a second |
| Time to green, at the founding and after all data nodes restart | Five controllers and 1,000 members with no data, on an overloaded machine | `perf/scripts/controllers` | `7590bc3` | 55 s and 35 s |
