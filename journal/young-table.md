# One table over the young segments

**Problem.** A one-core leaf of 50,000 documents took 61 µs a query, 45 of them searching, and completed at most 42% of 25,000 a second.
Half of the ranking was paid once for each segment. [Deriving a fast form of each segment](unpacked-segments.md) had given only 0.77.

**Decision.** One appendable table covers a store's buffers and small segments, as a cache that follows snapshots ([the manual](../docs/internals/ranking.md#the-young-table)).
The leaf now completes 25,000 a second. **It costs 0.66 of `f9b1651`, where we wanted 0.4,** and a large node gains almost nothing. [Without it](dates-and-ties-in-many-shards.md#the-young-table-stays) that leaf is still a quarter dearer.

Since then a large store [has none](cost-of-the-young.md#one-structure).

## The whole leaf

`perf/scripts/leaf` on a quiet machine, three runs by turns, with the median of the last four steps of 8 s at 8,300 a second. No step has a rebuilding, which adds about 2 µs at that rate.

| µs a query | all | searching | messages | writes | at 25,000 a second |
| --- | --- | --- | --- | --- | --- |
| `f9b1651` | 61 | 45 | 9 | 7 | 7 to 42% complete |
| `010ee4b3` | 40 | 23 | 11 | 5 | 100%, at 24 to 30 µs |

Later, on a busy machine, `80963d80` took 50 and 57 µs in two runs by turns, and `f9b1651` 92 and 84, so about 0.6. Each is the median of the steps at 8,300 a second. Of 25,000 they completed 84 to 95% and 9 to 11%.

A cold leaf is worse off for its first 16 s of searches: it spends 5 to 6 s more on building, and the compiler has half as much again to do.

## The ranking alone

In one process, by turns, on 20,000 *unique* queries, from a decoded task to hits with titles. Every id and score was equal. The machine was busy, so only ratios compare.
The segments' times are of the same build. The rows for 500,000 are from before segments were ordered by kind and date.

| | segments, µs | table | ratio |
| --- | --- | --- | --- |
| 50,000 documents, the pilot's floor | 26.2 | 10.7 | 0.41 |
| the same with AVX2 alone | 26.3 | 10.0 | 0.38 |
| a pilot: the top 5, no floor | 42.9 | 24.1 | 0.56 |
| the top 20, no floor | 52.8 | 33.5 | 0.63 |
| one shard of ten, with the floor | 20.6 | 10.1 | 0.49 |
| real text, 61,000 passages in two segments, 12,283 queries of one field, no floor | 24.3 | 23.3 | 0.96 |
| the same, with the best hit as the floor | 10.2 | 8.9 | 0.87 |
| real text, 11,300 whole documents, no floor | 25.2 | 22.7 | 0.90 |
| 500,000 documents of which 21,000 are young: no floor | 176 | 168 | 0.95 |
| 5 of its 500 shards, with the floor | 16.4 | 15.9 | 0.97 |
| all 500,000 in a table of 2.2 GB, built in 51 s: no floor | 195 | 171 | 0.88 |
| the same with the floor | 142 | 78 | 0.55 |
| 5 of its 500 shards, with the floor | 14.8 | 23.4 | 1.58 |

So the table needs a floor, several segments or two fields to gain much. It is not ordered by shard, so a hedge reads whole lists. That is why it stops at 131,072 documents.

## What each change gave

| change | effect |
| --- | --- |
| Pairs only of words in a 256th of the documents, no rows, and lists sized from counts (`a5995e68`, together) | 453 MB to 278, and 5.6 to 6.8 s of building to 3.6 to 4.8 |
| Counting phrases in the segments' positions, and not in rows of words kept in the table (`1436d5cb` has the rows) | Proximity from over the segments' time to 0.8 of it. Documents that hold all the words are the long ones. |
| A list of all documents, for `NOT` among `OR`s | Those queries from 0.78 to 0.43 |
| A long pilot first scores the best documents of its rarest words, and sweeps end with no branch (together) | Paragraphs from 1.39 to 0.85 |
| Gathering a list through a bitmap of the candidates (`a5995e68`) | None, and removed |
| Surveys of rare terms from the table (`a3946167`) | None on all of a query's terms (1.03, and 1.0 on real text), and removed. Rare terms alone were not timed. |
| Loading all short lists before sifting | None |
| Touching each line of a list before marking or sweeping it, on a machine whose third cache others shared | 0.94 |
| Touching the ids and places of a batch's likely hits together | 0.985 |
| Dropping other shards only among the survivors, when most shards are wanted | 0.88 for nine shards of ten |
| Touching dense rows or opened lists too; bisecting short lists; other limits for sweeping | None |
| Searching a list at 4, 8, 16 or 48 postings a candidate; sweeping from 12, 24 or 48 lists | Within 2% |

## When it pays

Appending takes about 100 µs a document, and a table is rebuilt once a third more have come, so a write costs about 400 µs. A search saves 8 to 20.
The first rule allowed a write for every 4 searches. On six nodes with a million documents the table's thread then took 5% of the CPU. It is now one for every 40.

## Wrong guesses

- That a real node would keep the ratio of the ranking alone. Both builds take 11 to 17 µs more there than in one process, and the profile has the same shape, so we put it down to caches that go cold between ticks.
- That the table is never much slower than the segments. `perf/scripts/hunt` on 116,000 passages found five kinds of query whose bounds rule out little: eight required groups, a high `minimum_should_match`, fifty ranges,
  a filter with optional words, and one keyword. They took 22, 11, 10, 7 and 5 times Lucene's CPU. The ranker now gives such a query back, and they take 3.4, 5.7, 1.0, 3.4 and 2.7. The last two took 1.5 and 1.7 before there was a table.
- That an erasure is rare. A pass follows every recovery, and each rebuilt the table while the node was at its busiest. Now only a takedown or a dropped shard does that.
- That a search may append from its own snapshot. An old one could bring an erased document into the new table, so it appends from the latest.

## Not built

- **Compiling at the coordinator.** Decoding and compiling are 12% of the ranking's profile, so it could save at most 1.5 µs of the leaf's 40. It would tie the message to a mapping that may grow.
- **One scorer for all segments.** `ProgramScorer` knows nothing of tables, but the segments still combine scores in their matchers. The two share BM25's formula and the phrase counters.
- **A table in order of shard.** Reading and filtering lists is about a fifth of a hedge on a small leaf. Decoding, compiling and finding the words are half.
