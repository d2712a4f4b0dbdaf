# What a result page costs a node

Runs up to `e0c97ec2`, as they were recorded. [The manual](../../docs/performance.md) has the latest figures.

The CPU of each job that [a node's searcher](../../docs/internals/searching.md) is given. [Ranking](ranking.md) compares matching and scoring with Lucene's.

```sh
perf/scripts/searcher --dir /tmp/indexes --queries 4000
perf/scripts/searcher --dir /tmp/indexes --queries 4000 --text text/opinions.ndjson
```

The benchmark loads one node of 500 shards, merges it as an idle node would, and writes 1,000 documents again. It then runs the queries of the *unique* mix on one thread.
A *page* is the top 20 with the exact total, the sources and the years. *Snippets* is the second round of a page, which reads its 20 hits by id and makes two snippets of each.
*A few* is five scattered shards, as a hedge asks for. [bench.md](../../docs/internals/bench.md#real-text) says how to get the real text, of whose passages every third was loaded.

The figures are mean microseconds of thread CPU, lowest and highest of three runs, on virtual AMD EPYC cores while other work kept the machine busy, at commit `6aee9ac`.

| job | 500,000 standard documents | 341,195 real passages | 64,068 real opinions |
| --- | --- | --- | --- |
| survey | 88 to 109 | 69 to 112 | 35 to 43 |
| top 20 titles | 188 to 219 | 147 to 258 | 226 to 275 |
| page | 469 to 586 | 296 to 514 | 449 to 567 |
| page, newest first | 393 to 484 | 242 to 490 | 343 to 458 |
| snippets of 20 hits | 342 to 440 | 214 to 344 | 1,261 to 1,455 |
| survey of a few | 65 to 82 | 44 to 90 | 20 to 28 |
| titles of a few | 44 to 51 | 36 to 114 | 48 to 64 |
| page of a few | 39 to 47 | 31 to 78 | 40 to 56 |

## The slowest

One job in 1,000 costs far more than the mean.

| job | milliseconds | what it is |
| --- | --- | --- |
| Titles of standard documents | 5 to 7 | A pasted paragraph. |
| A page of opinions | 41 to 53 | The exact total of a phrase of three or more common words, such as "of the court". |
| Snippets of opinions | 31 to 46 | Very long opinions, and queries of many words. |

A [quiet node](../../docs/operations/overload.md#costly-searches) splits such a search between its threads, unless it is already making snippets.
On three nodes with 500,000 standard documents, at 300 *unique* queries a second and no writes, the slowest in 1,000 took 9.3 to 11.6 ms and the median 2.4 to 2.7 ms (`bench run`, three runs of 25 s on one shared machine, recorded at `5d2514e`).

## Beside OpenSearch

Through HTTP on real text, a search with one of the [result pages'](../../docs/guides/result-pages.md) features is answered 1.2 to 4.7 times as fast as by OpenSearch 3.9, one request at a time on two shared cores.
[The journal](../result-pages.md) has each figure and the setting, and `bin/test FeatureBenchmark -Dopensearch=URL` times such requests.

On one shared core, [intervals, spans](../../docs/guides/proximity.md) and patterns are answered [1.0 to 3.0 times as fast](../proximity.md#beside-opensearch). Unordered spans of two very common words in long texts reach 0.9.
`/s`, which OpenSearch lacks, has 0.7 to 0.8 times the speed of its search within 25 words.
