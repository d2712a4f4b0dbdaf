# The store: loads, disk, memory and upkeep

Runs up to `e0c97ec2`, as they were recorded. [The manual](../../docs/performance.md) has the latest figures.

[storage.md](../../docs/internals/storage.md) explains flushes and merges.

## A bulk load

Six new nodes on one 32-core AMD EPYC machine that ran nothing else, with three replicas. Quillstone has 1,000 shards and 4 GB heaps, and OpenSearch 3.9.0 has 12 shards and 6 GB heaps.
Quillstone is `28d6f14` with a few later changes, and **each figure is from one run**. The real text is a small set repeated under new ids: 101,813 passages and 3,538 opinions.

```sh
perf/scripts/load-speed [--opensearch LAUNCHER --shards 12]
perf/scripts/load-speed -- --text FILES --passages
perf/scripts/load-speed --docs 64068 -- --text OPINIONS --batch 200
```

| documents a second | Quillstone | OpenSearch | ratio |
| --- | --- | --- | --- |
| 1 million standard documents | 48,800 | 32,300, in an earlier run on another such machine | 1.5 |
| 1 million passages | 72,900 | 42,200 | 1.7 |
| 64,068 opinions | 7,800 | 3,350 | 2.3 |

Twelve shards were OpenSearch's best of 1, 6 and 12 for standard documents. No other layout was tried for real text.
The load is bound by the processor, and includes compiling each node's code. These loads end before Quillstone's first merge, which then takes one thread about 25 µs for each document on the node.
Three nodes took 6 million standard documents at 24,800 a second, with merges.

## Disk

Bytes of index files for one copy of a document, once merges have settled, from one run each. OpenSearch had 6 shards.

```sh
perf/scripts/load-speed --nodes 3 --shards 500 --docs 250000 --settle 25 -- --text PASSAGES
```

| | source | Quillstone | OpenSearch | ratio |
| --- | --- | --- | --- | --- |
| standard documents | | 2,150 before `dab703f` | 2,100, in earlier runs | 1.02 |
| 250,000 real passages | 826 | 938 at `fd35d6b` | 726 | 1.29 |
| 20,000 court opinions | 15,100 | 15,100 at `5e11246` | 14,600 | 1.03 |

As a load ends, the logs and the sources of merges are on the disk too, and a standard document's copy takes 2,700 bytes. Over half of a segment is its searchable index.

## Memory

Three nodes and the driver on 12 cores of a quiet machine. Each node has a 2 GB heap and a million standard documents, and takes the *unique* mix. A cap is a cgroup's limit.
It allows what the processes take for themselves, and so many bytes for each copy of a document, for the index's own memory and the page cache together.

```sh
taskset -c 0-11 perf/scripts/memory-cap --start 3400 --settle 25 --caps 0,0,1500,1000,750,500 -- \
  --duration 3s --hold 8s --max-holds 3 --precision 6 --audit 0 --warm-up 12s --budget 55s
```

The index and its rows take about 1,500 bytes a document. The parts that are always in memory take 100, and 250 or more in small segments. The pooled parts take 1,420 to 1,520, and the sources 720 more on disk.

| goodput, one run each | no cap | 1,500 bytes | 1,000 | 750 | 500 |
| --- | --- | --- | --- | --- | --- |
| `4c7aeba4` | 9,193 | 9,199, or 100% | under 5,600 | 3,029, or 33% | 414 |
| Recorded at `edb50e80`, on a slower and busier host | 4,678 | not run | 2,852 | 2,382 | 1,439 |

The second row's first figure came just after the load, and is probably too low. So its shares of 61, 51 and 31% are upper bounds. The search for each rate was short, so all the figures are coarse.
[The disk sets them](../index-larger-than-memory.md#what-takes-the-bytes-and-what-the-misses). The smaller index of `5949a9d2` held 6,408 at 1,000 bytes, and about 1,000 at 500.

`perf/scripts/memory-squeeze --docs 1000000 --rate 2000 --seconds 35` limits one node of three. At `4c7aeba4` it lived through each step, in one run of each row. Only 75 to 97% of the searches were good, on cold nodes.

| most MB of anonymous memory | a small collection | a load | merges and erasures | a rebuild |
| --- | --- | --- | --- | --- |
| `--heap 2g --limit 3100` | 2,136 | 2,436 | 2,555 | 2,482 |
| `--heap 1g --limit 1650` | 1,263 | 1,490 | 1,530 | 1,396, for two shards of three |

With one node's disk stalled or failing its reads, [every query was answered in full](../index-larger-than-memory.md#a-bad-disk-under-load), at 300 a second.

## Writes beside queries

```sh
perf/scripts/write-cost --first-seconds 25 --seconds 50
```

Six nodes on 32 quiet cores have a million documents, and get 11,000 queries and 2,640 writes a second. At `5949a9d2` a write took each replica 280 and 293 µs in its log and store, which is
[an eighth of all their work](../halving-a-write.md). At `b82d42e4` it took 284 and 256, with a write p99 of 30 ms.

**That rate is not held from 10 s after a load.** In the next 20 to 25 s a new cluster answered 55% in time, and one that had served before (`--in-use 35`) 74%, in one run each.
By turns with `f9b1651`, three loads ran at 91, 96 and 93% of its speed.

## One node alone

`StoreBenchmark` drives one node's index with no network or log. This is one run of `43a1bce` on a machine that other work kept busy, with 50 shards and 300,000 standard documents.

```sh
bin/build test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath -pl server/engine -am
run() { "$(bin/find-jdk)/bin/java" @bin/node.options -cp "engine/target/classes:engine/target/test-classes:$(cat engine/target/classpath)" "$@"; }
run -Xmx4g -XX:ActiveProcessorCount=5 -Dsearches=500 -Dqueries=1000 quillstone.engine.StoreBenchmark EMPTY-FOLDER 50 300000 60000
```

| µs of processor time | analyzing and applying | flushing | merging |
| --- | --- | --- | --- |
| a document of a load, and its merge into one segment | 29 | 36 | 25 |
| one of 3,000 standard writes a second, beside searches | 46 | 31 | 77 |
| a document that an erasure rewrites | | | 27 |

## A full-size shard

`StoreBenchmark` with one shard of 2 million standard documents and a 2 GB heap, in one run on a busy machine, recorded at `6b2e477`. The 10,800 writes are what a shard gets in half an hour at the target's rate.

```sh
run -Xmx2g -XX:ActiveProcessorCount=2 -Dqueries=300 quillstone.engine.StoreBenchmark EMPTY-FOLDER 1 2000000 10800
```

The shard settled in three segments of 1.4 GB, with no full collection. The erasure pass after the writes rewrote all three, in 47 s and 46 s of processor time.
With a 4 GB heap, `83cd5079` settled it in one segment of 4.3 GB.
[The manual](../../docs/guides/takedowns.md#erasure) turns that into a period.

## Flushes, merges and erasures

One thread's µs for each standard document, over several rounds on a busy machine. [The journal](../rewriting-in-bulk.md) has the floors.

```sh
run -Xmx1500m quillstone.engine.RewriteBenchmark NEW-FOLDER 500 5 '.*'
run -Xmx3g quillstone.engine.ErasureBenchmark NEW-FOLDER 1 600000 8
```

| flushing 4,096 | merging four of those | merging 524,000 | erasing from 393,000 | an erasure pass, in the whole process |
| --- | --- | --- | --- | --- |
| 23 to 34 | 17 to 25 | 24 | 9.5 to 15 | 12 to 22, and 16 on average |

Receipts were closed at about 7,000 a second, in one round of 150,000 on three nodes with 100 shards. A round begins a minute after the last has ended.

## Upkeep

These are of `f12fc68a`, whose rewrites were dearer and whose restore sent one request for each shard.
Three nodes with 4 GB heaps and 6 shards, on 28 cores of a quiet 32-core AMD EPYC machine. **Each figure is from one run**, soon after the load.
A rebuild is timed from the start of a node with an empty disk. The driver offered 1,500 queries and 360 writes a second for about its first 30 s, or 45 s in the larger run, and 100% of those queries were good.

```sh
perf/scripts/upkeep
perf/scripts/upkeep --docs 2500000 --steps rebuild --seconds 45
```

| | |
| --- | --- |
| Rebuilding 1 million standard documents | 27 s, or 82 MB a second |
| Rebuilding 2.5 million | 126 s, or 44 MB a second |
| A full backup of 1 million, with `--parallel 3` | 17 s |
| An incremental one, of 3,744 changed ids | 6 s |
| A restore | 36,500 a second, where the load took 42,600 |

The build recorded at `90987c06` rebuilt a node of [the long run](#long-runs), with 5.9 GB, in 78 s from its start, or at 75 MB a second. Each sender got about 0.4 of a core, and all of 100 queries a second were good.

**Two targets are missed:** 100 MB a second for [a rebuild](../cutting-segments-for-copies.md), and 10 µs a document for [erasure](../rewriting-in-bulk.md).

With a heap of 256 MB, `receipts` exported 20 million takedowns in 60 s, and `restore` sent them in 145 s. That was on two busy cores, against a stand-in for a cluster that stored nothing.

## Years of deletes

One shard with 40 million tombstones, a quarter of them takedowns, and 10,000 documents, in a heap of 256 MB. This is one run on a busy machine, recorded at `3865ea1`, with the files in the page cache.

```sh
run -Xmx256m -XX:ActiveProcessorCount=2 quillstone.engine.TombstoneBenchmark EMPTY-FOLDER 40000000
```

| | ms |
| --- | --- |
| a put of a new id | 0.11 |
| a takedown | 0.07 |
| a page of 1,000 takedowns | 0.6 |
| a page of 1,000 that are not yet erased | 7 |
| erasing 5,000 documents | 311 |
| closing and opening the index | 106 |

A tombstone took 75 bytes of disk on average, with receipts of 100 bytes.

## A restart

Opening the index reads what is always in memory, and adds up the lengths of fields. A whole restart also replays the log and catches up.

```sh
perf/scripts/restart --docs 6000000 --shards 500 --runs 3 --away 10 --rate 1500 --audit 0
```

Just before `dab703f`, on a quiet 32-core machine, a node with 6 million standard documents and four cores ranked again **8.0, 7.2 and 8.0 s** after its process started. It had been killed under load, and its files were in the page cache.
Of the queries throughout, 99.96% were complete and in time, and none was stale. The kills came soon after the load, while the node still had some 80 segments.
With `c5cb674e` it took 9.6 s, in one run.
At `edb50e80` it took **11.2, 7.5 and 11.4 s** on a slower and busier host, within three minutes of the load: `perf/scripts/restart --docs 6000000 --shards 3 --rate 500 --away 3 --audit 0`. That misses the target of 10 s.

## Long runs

Three nodes with 2 GB heaps, and the driver, shared four cores of a busy machine. Each node held two shards of 1.3 million standard documents. This is one run of `d3012bcb`'s store.

```sh
bin/quillstone cluster up --dir D --shards 2 --heap 2g --erase-within-seconds 1800
bin/quillstone bench load --dir D --docs 2600000
bin/quillstone bench run --dir D --rate 150,150,150,150,150,150 --writes 200 --audit 0 --warm-up 60s --duration 300s --rest 0s
```

The load left each node about 45 files, and 36 s later it had 5 on average. A node's folder peaked at 8.0 GB in the load, and at 9.2 GB later, when it rewrote its largest segment.

| five minutes | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| all three nodes erased | | yes | | | yes | |
| other benchmarks shared the cores | yes | yes | yes | | | yes |
| queries good, % | 99.79 | 93.8 | 99.90 | 100 | 99.94 | 98.6 |
| median and p99, ms | 4.6, 94 | 9.7, 201 | 4.3, 90 | 2.2, 23 | 2.3, 29 | 10, 173 |
| CPU for a query and two writes, ms | 13.8 | 15.4 | 14.2 | 9.3 | 11.8 | 9.2 |
| one node's segments at the end, GB | 6.1 | 6.1 | 6.1 | 6.2 | 6.0 | 6.2 |
| its resident memory, GB | 6.6 | 6.6 | 6.8 | 6.7 | 6.6 | 6.6 |

Memory, disk and CPU did not drift, and no checked answer was wrong. Latency followed the other work on the cores, so this run says little about it.
