# What an ordinary ranked search costs

Four targets rest on it: goodput with [slow shards](slow-shards.md), where a query also makes about four searches of 5 shards in 500; the 30 µs of a small leaf; a quarter of b975c48's CPU on full-size shards; and goodput itself.
**The changes here gain about 6% with no floor, 18% for a hedge and 12% with the archive's floor. The aims of a few µs for a hedge and a quarter of b975c48 are missed.**

All figures are from four virtual cores of a Zen 5 machine that others kept busy, so the same build took 120 or 198 µs as the minutes went by. Only the ratios within one line compare.
The builds ran in one process, in turns of 250 queries, with each query's median of 3 to 7 rounds and equal scores. Paragraphs are left out.

| name | documents | search |
| --- | --- | --- |
| top | 500,000 in 4 segments and a buffer | top 20, no floor |
| hedge | the same | 5 shards, with the node's 20th score as the floor |
| archive | 2 million narrow ones in 5 segments, or 9 where it says four large | the archive's floor, from 38 million documents |

## The roofline

One load from a mapped file that misses the caches takes 235 to 340 ns. One of 8 independent loads takes 40, and one of 64 takes 13. Huge pages change only the first figure, by a third.
So a search costs at least 250 ns for each round of loads that wait for each other, 12 ns for each line, and its instructions.

| | rounds | lines | instructions | least, µs | measured at the start |
| --- | --- | --- | --- | --- | --- |
| hedge: 23 terms found, 8 lists read, 26 candidates | 17 | 200 | 15,000 | 10 | 27 |
| top: 2,000 candidates, 4,300 look-ups, 250 scored | 100 | 1,500 | 150,000 | 80 | 135 |

The rounds and instructions are estimates from the code. A few µs is out of reach while a term takes two rounds in a dictionary and a look-up three or four in a list.

A query that another copy of the code had just run took 0.77 of its time, and one that the same code had just run 0.42 (hedge) to 0.59 (top).
In a hedge, a third of the samples lie on 60 loads, and the rest are spread over 3,300 lines of compiled code, which is 210 KB. So most of it is fetching and predicting instructions, and **a prefetch gains only if it adds little code**.
A regression on counts gave these parts, in µs:

| | top | hedge | archive |
| --- | --- | --- | --- |
| finding and opening a term in a segment, 320 to 400 ns each | 8 | 9 | 10 |
| starting to read a list | 4 | 6 | 7 |
| candidates and their look-ups, with dates | 37 | 4 | 36 |
| exact scores, positions included | 60 | 2 | 7 |
| the best hits and their ties | 12 | 0 | 0 |
| windows and prefixes | 11 | 3 | 2 |
| the plan, and what the regression left | 15 | 5 | 6 |

## What each change gains

Time after the change, over the time before it. Some are quotients of two such ratios, and anything within 2% is noise.

| change | top | hedge | archive | kept |
| --- | --- | --- | --- | --- |
| Each pass runs over all segments, with one tree of matchers (87e247b) | 0.99 | 0.90 | 1.03 | yes |
| the same with 8 segments | 1.01 | 0.87 | | |
| the same with four large segments, with the floor and without | | | 0.95; 0.89 | |
| the same on 60,000 documents in 2 segments, with a floor and without | 1.03; 1.01 | | | |
| A batch that is nearly as dense as a list is merged with it by vectors (09449c4) | 0.98; real text 0.95 | 1.00 | 0.93; with AVX2 0.94 | yes |
| The stretch of a list that a sparser batch needs is loaded first | 0.98 | 0.98 | | yes |
| A pass loads the starts of its lists in all segments together | 1.01 | 0.96 | | yes |
| Together: the buffer's terms are prefetched, a field's terms go in one loop, tiers are opened once, and a hedge loads no whole lists | 1.00 | 1.00 | | yes, with no gain shown |
| A batch of a few documents loads guesses at its places | 1.00 | 0.97 | | yes |
| A prefix reads only the searched shards' parts of long lists; prefixes alone | | 0.96 | | yes |
| A prefix finds its first term by eighths, whose loads overlap; prefixes alone | | 0.93 | | yes |
| The same for the ends of a range of dates | | 1.03 | | no |
| Phrases are not bounded by lengths until there is a bar; classes with phrases | 0.96 | | | yes |
| A few candidates' places in all lists are loaded together, in two exact steps | with a floor, 1.03 | 1.01 | 1.04 | no |
| The same for large sparse batches, in one list | | | 1.00 | no |
| Raw addresses; `Unsafe` | 0.97; 0.95 | 0.98; 0.95 | | no: a closed file would crash the node |
| Windows sooner or later, three settings | 1.00 to 1.03 | | | no |
| Dearer passes, segments, ranges and tiers in the choice | 0.99 to 1.01 | 1.02 to 1.04 | | no |
| Required clauses checked before optional ones | 1.01 | | 1.01 | no |
| Batches of 1,024 | 1.02 | | 1.00 | no |

On real passages, all that was kept after the first line gave 0.96 for the top 20 and 0.91 for a hedge.

Against 509da8f, with everything else that changed in the engine meanwhile, a hedge takes 0.85 and the top 20 0.94. Without paragraphs those are 0.87 and 0.97 to 1.04, since the smaller lists of Elias and Fano cost 5% of both.

The wrong guess was that one tree for all segments would halve a hedge. Choosing passes and building trees was only a fifth of it. A small segment still needs its dictionary and its lists, and each costs every search 2.3 µs.
A tree for each segment had also dismissed segments by their own bounds, which is why two segments gain nothing.

Two ideas were estimated and not built. One dictionary for the whole node saves one of a term's three loads in each segment, about 1 µs, and has to be rebuilt at each flush.
Opening a term's postings only when a pass reaches them saves about 3% of a hedge.

## Why a node is slower than the benchmark

A node took 380 to 400 µs of its search threads for a query, at 1,000 a second with writes, where the benchmark took 145 to 185. The profiles have the same shape, so no part of the code is to blame. In one process:

| before each search | top | hedge |
| --- | --- | --- |
| nothing | 198 | 34 |
| 2 MB are written, which empties the second cache | 198 | 36 |
| the thread sleeps for 0.5 ms | 221 | 54 |

So a search on a core that has slept costs 20 µs more, whatever its size, which doubles a hedge. A busy machine, probably through the cores' other hardware threads, costs up to 1.6 times. The node also wakes its threads, reads titles and has dead documents.
Searching 495 of 500 shards costs no more than all of them.

## Where the rest is

With four large segments of 470,000 documents, the floor and the pilot took 0.43 to 0.47 of b975c48's CPU. That is a quarter of the target's size, so fixed costs weigh more there.
The time follows the look-ups, at about 13 ns each, and no other choice of passes has lowered their number. The prototype's are cheaper because it spends memory on them: presence bits beside each list, 4 bits a document for common words, and signatures of neighbours.
Boolean queries are 14% of that mix and 30% of its time, since every title word of a `dis_max` needs a pass, and each candidate two look-ups for each other word.
