# Facets, 900 pages, alerts and *pages*, against their targets

No code was changed for these figures.

## On four shared cores

`8eb9deb0` and OpenSearch 3.9 each had three nodes of 900 MB, on the same four cores as the client and as other clusters' tests. The load average was about 100, so the times are several times those of a quiet machine, and only the ratios count. A script that was not kept sent each request to both in turn.

**Facets,** on 11,300 real documents with random keywords and numbers, under new two-word searches and phrases. Medians of 100 requests in the second round, and all nodes' CPU time for one, without the compilers'. Neither side was fully warm. The target is 1.5 times.

| request | OpenSearch, ms (CPU) | Quillstone | ratio (CPU) | first round |
| --- | --- | --- | --- | --- |
| `terms` of 100 with `missing`, `max` and `bucket_sort` | 42.4 (41.2) | 9.2 (13.0) | 4.6 (3.2) | 3.8 |
| `composite` of a histogram and a keyword, 1,500 keys | 25.3 (22.7) | 9.4 (11.5) | 2.7 (2.0) | 2.6 |
| `top_hits` of 5 under `terms` | 39.0 (29.2) | 13.2 (17.1) | 3.0 (1.7) | 2.6 |
| 10 `filters` | 20.5 (15.4) | 4.8 (7.1) | 4.3 (2.2) | 3.4 |
| `date_histogram` with `missing`, and `terms` of `_index` | 21.8 (15.7) | 5.5 (7.8) | 4.0 (2.0) | 4.2 |

**One hit among 900 page fields** of 2,000 characters, stored and indexed only through `copy_to`, with snippets of two common words from all of them. Of three requests, two took 77 and 180 ms, and **one got a 503** at the default deadline. OpenSearch's default highlighter took 12.8 to 13.1 s. That is probably not its best way: a second try, with term vectors and `fvh`, gave no figure in its 50 s. [An earlier run](../snippets-under-any-analyzer.md) gave it 76 to 88 ms, against 25 to 31.

**A document against 100,000 saved searches,** as in [percolation](../percolation.md), with a profiler on. In three rounds of 60 opinions the medians were 64, 24 and 58 ms, and the 90th percentiles 582, 275 and 418. **The target of 50 ms is missed** for long opinions, which match up to 8,955 searches. The node that coordinated used 25 s of CPU, and each other 5.

| share of that node's 6,631 samples | % |
| --- | --- |
| Parsing the candidates' queries | 30 |
| Binding queries to segments, mostly the look-up of sets of terms | 20 |
| Running the candidates on the document | 8 |
| Their digests | 5 |

One thread parses and runs all of a request's candidates, so the first thing to try is to share them among the workers. The second is to name the matches more cheaply than by all their ids and digests, in two rounds.

## *Pages*, on a machine of 32 cores that ran nothing else

`perf/scripts/steps --docs 1000000 --audit 1 pages:34:5:4500,6000,8000`, three times by turns. The cells give the percentage of good queries. The host kept the cores waiting 12 to 78 s in a run.

| build | 4,500 a second | 6,000 | 8,000 |
| --- | --- | --- | --- |
| `622e13dd` | 55.3, 60.8, 61.6 | 51.4, 54.4, 52.5 | 39.3, 48.8, 48.0 |
| `6f4c7fef` | 84.2, 77.1, 93.3 | **100**, 66.4, **100** | 55.2, 47.9, 58.3 |

The release met no step, and served at most 3,100 to 3,900 good queries a second. The later build met 6,000 in two runs. That would be over 1.3 times, but the steps are of 5 s, and it missed the lower rate that came first. So 34 s is probably too short a warm-up for both, and **the ratio of goodputs is not established.** In three runs of `db908f25` at 8,500 offered, searching took 2.15 ms of the 3.3 ms of CPU for a query.
