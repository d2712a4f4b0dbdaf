# What is left to gain inside the ranker

**Problem.** Search time on the data nodes limits [the yardstick](runs/yardstick.md), at 5.8 ms a query where 4 are needed. We looked for a change of design in the ranking of large segments, and **found none. What was kept takes 0.96 of `3615f2b4`, or 0.98 with AVX2 alone.** The height of the floor is worth far more than any order of work.

## Method

```sh
perf/scripts/ranking --dir D --docs 2200000 --shards 111 --copysets 3 --segments 98.6,1.1,0.2,0.06 \
  --buffered 600 --modes cluster --queries 12000 --save SEARCHES
```

That replays one node's jobs, each with a new query: 14 of one to three copysets for 9 hedges of one shard. Six in seven of the former have a first wave's floor. A floor is one of the node's own hits, which flatters it a little. Only ranking is timed, and its profile has the shape of the real nodes'.

Variants took turns in one process on a very busy Zen 5, and every id and score was equal. Two copies of one variant differ by about half a percent, and two builds by 1 to 2%.

| against `622e13dd` | `3615f2b4` | now | aim |
| --- | --- | --- | --- |
| A node's jobs | 0.87 | 0.84 | |
| Those with a filter on dates; paragraphs; hedges | 0.64; 0.93; 0.98 | 0.57; 0.90; 0.91 | |
| A node's jobs with AVX2 alone | 0.88 | 0.86 | |
| 500,000 documents with no floor | 1.00 | 1.01 | 0.7 |
| 102,000 real passages | 1.01 | 1.01 | 0.8 |
| A hedge of 5 shards in 500 | 1.00 | 1.01 | 0.6 |

**All three aims are missed.** The hedges of the second row gain by [looking only in their own copyset](cost-of-the-young.md). The index's format and memory did not change.

## Where the time is

| way through the ranker | jobs | time |
| --- | --- | --- |
| Passes alone | 93% | 50% |
| Paragraphs in windows | 1.1% | 22% |
| Windows, after passes had spent their budget | 2.6% | 14% |
| Ties, in passes or in windows | 2.9% | 13% |

Hedges are 39% of the jobs and 8% of the time, and the three small segments and the buffer take 11%. No method has over 9%.

A mean job looks up 24 words, reads 1,300 candidates, makes 2,000 look-ups in 35 calls, scores 48 documents and sums 14,000 postings. On this machine a dependent miss took 350 ns. An independent one took 40 if it had a page to itself, and 8 to 12 among neighbours.
We estimate 2,300 lines in 350 pages, so **the roofline is about 35 µs, against 130.** But the same job twice running still takes 0.7 of its time, and a light one 0.46. Bytes, instructions and waits each seem to be about a third of every part, so a change that halves one of them in one part gains 1 to 3%.

## What a floor is worth

These are jobs of whole copysets and their hedges, against lists of 9 hits with no floor.

| the floor is about the collection's | 81st | 45th | 18th |
| --- | --- | --- | --- |
| time | 0.83 | 0.75 | 0.68 |

Lists of 6, 4 and 3 hits take 0.94, 0.89 and 0.85 without the hedges, and would often have to be asked for again. So a first wave that is real work gains more than shorter lists.

## What was kept

| change | by itself |
| --- | --- |
| The budget of passes counts the documents that a filter leaves out. Windows had seemed cheap in 111 short ranges, though they enter each list in every one. | 0.87 with dates |
| A pass that reads across the gaps fills its batch. Batches had had about 20 documents. | 0.975 with dates |
| Above a floor, a document is asked whether it is dead only once it has reached the bar. | 0.99. With no floor it cost real passages 1%. |
| A dense bitmap is priced by its impacts too, and a survivor at half. | 0.96 for paragraphs, and 1.00 to 1.02 for those of real passages |
| The first eighth of a turn goes by the wall clock, and not just 250 µs. | Not timed. Those system calls were 0.8% of the real nodes' search time. |

## What gained nothing

Rows with † are in the commit "Try five ways to do less for each candidate". Paragraphs are left out unless a row names them.

| tried | time |
| --- | --- |
| The best of 30 random plans of passes for each job, chosen with hindsight | 0.95, with 16% fewer look-ups. Drawing the numbers is included. |
| Compiling 4 or 16 light jobs together, and then looking up all their words | 1.01; 1.05 |
| Sorting each 16 jobs by class, for the sake of the caches of code and branches | 1.00 |
| A look-up that guesses its place from the presence bits, and compares 8 lows † | 1.00 |
| Loading a small batch's ranks with its presence bits too † | 1.01 |
| Presence in all required lists, before any is searched † | 1.00 |
| Decoding a block of positions whole where four of its postings are wanted † | 0.99 for phrases; 0.97 with slop |
| Bounding a phrase with slop by its words' frequencies and the length † | 1.07 for those |
| Keeping a batch within its ranges by vectors † | 1.01 with dates |
| Closing the segments that cannot reach the floor before the first pass | 1.01 |
| Expanding a prefix only once a large segment has a candidate | 1.07 for prefixes |
| Finding a floor's id by eighths; charging passes for the look-ups that they really make | 1.00; 0.99 |
| Paragraphs: loading all lists' stretches ahead; only their ends; keeping each word's table of units | 1.05; 0.99; 1.01 |
| Paragraphs: survivors that wait under a floor; windows that keep their dead documents | 0.99 to 1.01; 0.99 |
| The compiler, on real passages: no unrolling or splitting of loops; more inlining; less; no spills to vector registers | 0.98; 1.04; 1.00; 1.02 |

Binding skips only one word in 24 that was loaded ahead, so loading fewer was not built. Forms stay unfolded, since [real text has too few](dates-and-ties-in-many-shards.md#forms-are-not-folded).

## Wrong guesses

- **That the waits for memory could be overlapped.** A look-up takes 2 to 5 ns when hot and about 14 in a search, and the profiler books the difference to its loads. Yet removing a round of them gained nothing, three times.
- **That allocation sweeps the caches.** Ranking allocates 34 KB a job, a third of it bitmaps of whole segments, for prefixes and ties. Prefetching new objects further ahead changed nothing, and a young generation of 512 KB was slower, though its collections confound that.
- **That a paragraph spends 8% on its tables of units.** The profiler still showed that when they were kept. It was the loop after them.
