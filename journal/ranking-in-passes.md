# Ranking in passes from the shortest lists

## The problem

[Windows of bits](matching-in-windows.md) cost the same however few candidates they hold. The target is a quarter of b975c48's CPU on four shards of 2 million documents, with the archive's floor and the pilot's share.
The old benchmark put windows at 0.7 to 0.9, but it drew queries from the node's own documents and used the node's best score as the floor.

So the benchmark came first. `--archive` draws queries from 2 billion documents, and finds each floor as a pilot does: the 5th best of 95 million generated documents, which takes 110 minutes of CPU once.
Measured so, windows took 446 µs on one shard with the floor and 806 without, where b975c48 takes about 230 without. That was about twice the old CPU, and not 0.7.

## The design

A pass reads one list, and looks its documents up in the query's other clauses. It then lowers that clause's bound, and the segment is done when the query's bound is below the bar.
The prototype did this for queries of one fixed shape. Here it runs on the matcher tree, so there is still one scorer, and any query may start with passes and end with windows.

One rule makes that exact. A clause *counts* for a document if it matches and loses no `dis_max`. No clause that counts for a hit still to be found gives more than its bound.
So a pass on a title word need not look at the body: a document that the body wins is found by the body's passes.

| part | chosen | instead of | why |
| --- | --- | --- | --- |
| Lists | 16 low bits and an impact in two arrays, with a directory whose words hold a rank and 32 presence bits | An int a posting, and galloping | One load rules out 78% of candidates. It takes about 4 bytes a posting, as before. |
| Common words | A bitmap | Also an impact for every document | They are looked up last, for few candidates. The section shrank from 1,354 to 1,275 bytes a document, tiers included. |
| Best postings | A copy of the best fourteenth, again and again | The highest impact of each block | It also gives a search with no floor its best candidates first. The prototype found blocks five times slower. |
| Dismissing a segment | Binding is told the score that a clause needs | Looking up every word | A body that cannot beat the title's floor is never looked up. |
| Positions | Extents of 4 MB or more, checked only where read | Beside each term's postings, checked whole | The first phrase with "the" read all of its positions, and rare words shared pages with theirs. |

## Results

Four shards, with 5% dead, nine segments and a buffer, at 0f4d42a on a quiet machine with AVX2. Each line is the range over the rounds of one process.

| mix | with the floor and the pilot, µs | b975c48, µs | ratio |
| --- | --- | --- | --- |
| narrow, five rounds | 251 to 315 | 655 to 810 | 0.375 to 0.396 |
| wide, three rounds | 867 to 994 | 4,516 to 4,898 | 0.19 to 0.20 |

**The target is missed** on the narrow mix. The wide mix meets it only because b975c48 takes 300 ms for a paragraph: the ratio of most other classes, before the pilot's share, is 0.2 to 0.5.
The wide floors are the 2nd best of 38 million documents, which has the same mean rank and more spread.

Real text and ties, on which the prototype was never tried, gain less. With no floor the median of real passages fell from 141 to 173 µs to 65 to 76, and the mean from 212 to 264 to 134 to 155.
On the wide corpus a pass scores every copy of a form that ties with the bar, at 50 to 270 ns each.

## The steps

Mean µs on one shard with the floor, on a busy machine. Only the figures of one line compare: both builds ran in one process, in turns of 250 queries.

| step | before | after | kept |
| --- | --- | --- | --- |
| Passes, tiers and directories (ded532e), in two runs | 446 | 86 | yes |
| All of a query's dictionary slots, and then entries, loaded in a tight loop | 79.9 | 76.0 | yes |
| The same loads made inside the loop that hashes the terms | 71.7 | 70.2 | no |
| Presence bits gathered into masks, lists and bounds read by vectors | 72.8 | 69.6 | yes |
| Hashing a term once, entries parsed without loops, positions prefetched (500,000 documents) | 60.2 | 57.5 | yes |
| Prefetching the stretch of a directory that a batch will read | 95.7 | 97.4 | no |
| Prefetching short lists whole | 76.5 | 76.0 | yes |
| Files mapped with huge pages | 71.7 | 68.0 | not here |
| Raw addresses in place of checked memory segments | 72.4 | 71.1 | no |
| Other weights for choosing a pass, five settings | 81.0 | 81.3 to 85.1 | no |
| Five of 500 shards: prefetching each range, and scoring the candidates of several passes together | 65.6 | 69.3 | no |
| Leaving any query to windows once it ties often (500,000 documents) | 72.0 | 75.8 | only for a lone term |

## The limit

[A later entry](cost-of-a-search.md) has the roofline, and runs each pass over all segments.

With a floor, a query on one shard makes 8.5 passes, reads 2,200 candidates, looks up 3,000, and scores 3. A regression of time on those counts splits 56 µs, without the few queries that need windows:

| | each | in all, µs |
| --- | --- | --- |
| 20 terms found in dictionaries, with planning and binding | 720 ns | 14 |
| 19 batches looked up in a list | 600 ns | 11 |
| 8.4 passes | 820 ns | 7 |
| 2,100 candidates, with scanning and look-ups | 9.5 ns | 20 |

The wrong guess was that this is memory latency, as the last journal said. One miss in a mapped file does take 250 to 500 ns here. But a query whose data another copy of the code had just read took 73 µs against 89,
and one that the same code had just run took 53. So under a fifth is data that is not cached. More is branches and code that the processor has not seen lately, and the rest is instructions. That is why prefetching gained so little.

It is also why a search of five shards gained little: 47 to 60 µs against 54 to 64. It still makes nine passes in five segments, for 80 candidates in all. Fewer segments would probably help more than anything tried here.

Two of the prototype's ideas were not built. Both add bytes and writing, where the targets for memory, disk and loads are missed too. The gains are estimates.

- **Signatures of neighbouring words.** Phrases are a quarter of the time with a floor, since many have no floor at all, and reading positions takes 200 to 400 ns a document. A byte for each posting of the other words, 100 a document, would spare about four reads in five, and give a ratio near 0.32. A [later trial](compact-postings.md#a-sketch-of-neighbouring-words) found less to gain.
- **Sorting by date.** Checking dates is under 5% now, and a search of a few shards needs the order by shard.

The prototype also had one segment, no dead documents and no tree, and its 0.1 was without the pilot, which is 0.05 here.
