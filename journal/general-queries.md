# One matcher tree for general queries, rather than Lucene over the same documents

Exclusions, prefixes, proximity, sorts, counts and facets used to run on a second, Lucene index, shard by shard, at 100 to 280 ms.
With one segment format, something still had to run them.

## Options

| option | what it takes |
| --- | --- |
| The ranker's own matcher tree, for every query | Matchers for proximity, prefixes and ranges, and a way to leave exactly the matches in a window. |
| Our format shown to Lucene as a `LeafReader` | About 370 lines for terms, postings, norms and ranges. It is in a13e24a. |
| Lucene's own sections beside ours | A second copy of all postings and positions, and a Lucene codec in the stored format. |

The third was timed as one merged Lucene segment of the same documents, which is its best case: no shards, no deletions and no ties to break by id.
Columns, and so facets and sorts, would be shared by all three, and were left out. Every score and total was checked to be equal.

Mean µs of thread CPU for 1,500 queries, with the three taking turns in one process. Each cell has three runs, on a machine that other work kept very busy.

| documents and queries | asked for | matcher tree | `LeafReader` | Lucene's own |
| --- | --- | --- | --- | --- |
| 64,068 opinions, lawyers' queries | top 20 | 464, 456, 509 | 3,684, 3,967, 3,668 | 2,846, 2,906, 2,985 |
| | and the total | 446, 403, 492 | 3,033, 2,867, 3,224 | 2,328, 2,229, 3,009 |
| 341,195 real passages, the pages mix | top 20 | 234, 206, 211 | 1,415, 1,359, 1,399 | 748, 779, 745 |
| | and the total | 299, 306, 357 | 4,476, 4,195, 4,632 | 3,481, 3,302, 3,642 |
| 300,000 standard documents, the pages mix | top 20 | 208, 207, 219 | 1,709, 1,321, 1,339 | 995, 1,119, 1,023 |
| | and the total | 319, 352, 328 | 3,306, 3,053, 3,488 | 2,580, 2,426, 2,770 |

```sh
git checkout a13e24a
bin/ranking-benchmark --dir D --segments 1 --buffered 0 --leaf-reader --modes count,top --queries 1500 --mix lawyers --text opinions.ndjson
```

## Why the tree won

It is 3 to 12 times as fast as Lucene's own format, and needs no second copy. The gap is widest on totals of the pages mix. Lucene, asked for hits and an exact total,
scores every match. The tree counts the bits of a window, and then prunes among them as it would with no total.

The reader gave Lucene no block maxima, so it could not skip by score, and its rows without a total are worse than a finished one's would be.
That cannot change the result. With a total Lucene skips nothing in either, and the reader was 1.1 to 1.3 times as slow as Lucene's own format.

The price is that we keep Lucene's meaning of each query ourselves, sloppy phrases above all. The tests against exhaustive search and against Lucene's scores are what hold it.
