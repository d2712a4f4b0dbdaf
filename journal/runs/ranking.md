# Ranking on one node

Runs up to `e0c97ec2`, as they were recorded. [The manual](../../docs/performance.md) has the latest figures.

The CPU that one node needs to rank a top 20. [Ranking](../../docs/internals/ranking.md) explains the design. `perf/scripts/ranking --help` lists the options.

## Method

The benchmark times queries that do not repeat on one thread, with each index in turn, and fails unless all give the same scores to the last bit, and the same totals.
Times are microseconds of thread CPU for planning, matching and scoring alone, with every page in memory.

| index | form |
| --- | --- |
| Quillstone | Unless a command says otherwise, 500 shards in four segments and a write buffer of 1,000 documents, with none dead. |
| b975c48 | That release's ranker in the same process, freshly loaded with the live documents, and given no floor. It ranks no prefix or proximity, so the comparison leaves those out. |
| Lucene | Version 10.6 at its best: one merged segment with no shards, whose ties need not break by id. It is given no floor, and the first 500 to 2,000 of the queries. |

## Comparing builds

```sh
perf/scripts/ranking --dir /tmp/indexes --segments 88,9,1.5,0.6,0.5,0.4 --buffered 600 --queries 6000 --save /tmp/searches
perf/scripts/compare-builds --warm-up 14 "$OLD=/tmp/searches" "$NEW=/tmp/searches"
```

`$OLD` and `$NEW` are class paths: a built checkout's `perf/micro/target/classes`, a colon, and the text of its `perf/micro/target/classpath`.
The builds take short turns in one process, and must give the same hits. Those segments are what a load and steady writes leave on a node of six.
Check a change also with `--text`, `--long`, `--modes hedge` and `--archive`, and with `JAVA_TOOL_OPTIONS=-XX:UseAVX=2`.

## Against `f9b1651`

These ratios were taken by turns on a busy AMD EPYC. Each is the product of two, for [the present format](../full-size-shards.md) and for [sums in bytes](../sums-in-bytes.md), whose corpora and segments differ a little. The times in the later sections are from before that format.

| documents | ranking's CPU | with AVX2 alone |
| --- | --- | --- |
| A shard of 2 million in four large segments, with the archive's floor | 0.57 | 0.59 |
| 500,000 in 500 shards, with no floor | 0.74 | 0.76 |
| Real passages in 500 shards, with no floor | 0.76 | |

Merging those four segments takes another sixth off.

The larger index costs a node that is far short of memory: with 700 MB for 1.9 million documents, a search reads the disk 1.4 times as often as in the former format, and takes 1.4 times as long.

The default total makes a node's search of 500,000 documents 1.6 times as dear if those are half of the collection, and 1.3 times if they are a fortieth.

## Full-size shards

```sh
QUILLSTONE_HEAP=28g perf/scripts/ranking --dir /tmp/indexes --archive 2000000000 --docs 8000000 --shards 4 \
  --segments 23.5,23.5,23.5,23.5,4.5,1.1,0.3,0.08,0.02 --queries 5000 --mix narrow_unique --pilot-rank 2 --rounds 5
```

The node has four of the archive's 1,000 shards as writes leave them: nine segments, a write buffer, and 5% of the documents dead. No writes run meanwhile.
Queries and statistics are the archive's. The floor is the second best score of a sample of 38 million documents, which is on average the archive's 105th.
Finding the floors takes 40 minutes of CPU once. The narrow run reused those that an earlier build had found for the same queries.
For the pilot, 5% of the time with no floor is added.

Each row is one run on its own machine of 32 virtual AMD EPYC cores with AVX2. The narrow one ran alone, and its cores waited 5 s for the host's in 200 s. The wide one ran beside one other such benchmark.
The times are of the last round, and the ratios of all.

| mix | commit | with the floor | with none | b975c48 | with the floor and the pilot, over b975c48 |
| --- | --- | --- | --- | --- | --- |
| narrow | `1cf032d` | 246 | 616 | 621 | 0.44 to 0.45 |
| wide (`--mix unique --rounds 3`) | `0f4d42a` | 965 | 1,827 | 4,716 | 0.19 to 0.20 |

**The target of a quarter is missed on the narrow mix.** The default `--pilot-rank 5` gives steadier floors from a larger sample, and [an earlier build did better with it](../end-to-end-speed.md#figures-that-later-runs-replaced). The two were not compared on one build.
On the wide mix most of b975c48's time goes to pasted paragraphs, at 300 ms each against 28.

## Standard documents

```sh
perf/scripts/ranking --dir /tmp/indexes --queries 12000 --lucene-queries 1000 --modes top,floor,hedge,count
```

Commits `c316faa` and, for 60,000 documents, `c8a4645`. One run each, on four cores of a 32-core AMD EPYC machine with a load average near 50. Times there move by up to 1.6 times with the load, so compare them with Lucene's.
The floor is the node's own best score, and for a hedge its 20th. [The journal](../cost-of-a-search.md) says where the time goes, and why a running node takes about twice as long.

| node | search | mean | median | p99.9 | Lucene, mean |
| --- | --- | --- | --- | --- | --- |
| 500,000 documents | top 20 | 177 | 69 | 5,303 | 1,237 |
| | with a floor | 90 | 33 | 3,145 | 1,228 |
| | a hedge: 5 of 500 shards | 40 | 24 | 1,172 | |
| | with the exact total | 443 | 205 | 14,380 | 6,192 |
| 60,000 (`--docs 60000 --shards 30 --segments 90,10 --buffered 300`) | top 20 | 85 | 40 | 2,450 | 279 |
| | with a floor | 30 | 17 | 664 | 329 |

The means of each class on 500,000 documents:

| class | top 20 | Lucene | with the total | Lucene |
| --- | --- | --- | --- | --- |
| OR | 124 | 501 | 302 | 3,717 |
| AND | 82 | 391 | 172 | 526 |
| phrase | 215 | 561 | 679 | 852 |
| phrase of common words | 397 | 19,157 | 2,924 | 36,487 |
| Boolean | 142 | 1,861 | 352 | 1,732 |
| long Boolean | 347 | 3,439 | 576 | 1,291 |
| excluded word | 99 | 539 | 266 | 7,667 |
| groups | 248 | 880 | 561 | 870 |
| proximity | 204 | 369 | 372 | 447 |
| prefix | 182 | 1,191 | 315 | 1,491 |
| common words | 300 | 2,422 | 596 | 21,517 |
| paragraph | 2,761 | 10,270 | 5,517 | 232,211 |
| title | 97 | 456 | 166 | 1,281 |

Single queries can do worse than their class. `--worst 10` lists those, and so does [the hunt for the worst queries](../query-hunt.md).

## Real text

```sh
perf/scripts/ranking --dir /tmp/indexes --text opinions.ndjson --mix lawyers --modes top,count
```

The 64,068 opinions of the US Supreme Court, and the first 500,000 passages cut from them. One run each of 6,000 queries, at `c8a4645` on two cores of the same machine.

| text | queries | mean | median | p99.9 | Lucene, mean |
| --- | --- | --- | --- | --- | --- |
| passages | top 20 | 264 | 129 | 6,255 | 2,271 |
| | with the total | 378 | 187 | 13,474 | 5,335 |
| opinions | top 20 | 237 | 95 | 6,810 | 872 |
| | lawyers' | 559 | 422 | 4,290 | 2,481 |
| | lawyers', with the total | 536 | 392 | 4,780 | 2,632 |

## Size

Bytes of the searchable index for each document, without its source, version and title. A node keeps them in [its own memory](../../docs/internals/storage.md#memory).
Positions are about 27% of a standard document's. They have pages of their own, which only phrases and very frequent words touch.

| 500,000 standard documents | 2 million, nearly all in one segment | 116,000 real passages |
| --- | --- | --- |
| 1,332 | 1,428 | 554 |

## The young table

These are for standard documents on one core of an AMD EPYC. The last row comes from `perf/scripts/leaf`.

| | |
| --- | --- |
| Memory | 5.6 KB a document, or 26 bytes a word of real text. Building takes 8 bytes a word more. |
| Building | About 80 µs a document, below the priority of searches. |
| A write | About 100 µs, paid by the next search, and three times that for its share of the rebuilding. No write waits for either. |
| Ranking 50,000 documents | 0.4 of the time without it, or 0.63 with no floor. Real text in two segments takes 0.9. |
| Ranking 500,000 documents | 0.95, since large segments take most of the time. |
| A whole node of 50,000 documents, with 60 writes a second | It completes 25,000 queries a second, at 24 to 30 µs each, between rebuildings. |
