# Long disjunctions

## The problem

A pasted paragraph is one query in a hundred, and took a fifth to a quarter of all ranking: about 25 times an ordinary query. On [27 machines](real-machines.md) paragraphs were most of the misses at goodput.
The aim was a third to a fifth of that CPU, with every score exact. **It is missed.** The mean fell to about 0.6 of what it was, and the slowest in a hundred to about half.

All times are microseconds of thread CPU on 500,000 documents, on a shared machine that ran at about half its speed. The builds took turns in one process, and a range is over three rounds. Only the figures of one line or one column compare.
Unless a line says otherwise the JVM had `-XX:UseAVX=2`, since most machines have no more.

## The roofline

We expected MaxScore to leave a few short lists to read. It leaves long ones, since the 20th best score is only 13 to 15% of the highest that the words could add up to.
For 60 paragraphs we summed the words in order of rarity, gave each of the others its highest score, and counted the documents of a segment of 399,200 that could still reach the final bar.

| words that are summed | standard: words | postings a document | median left | passages: words | postings a document | median left |
| --- | --- | --- | --- | --- | --- | --- |
| in at most 1 document of 24 | 63 | 0.4 | all | 38 | 0.3 | all |
| 1 of 12 | 69 | 0.8 | 13,865 | 43 | 0.6 | 103,708 |
| 1 of 6 | 74 | 1.4 | 1,856 | 48 | 1.2 | 4,594 |
| 1 of 3 | 81 | 3.1 | 225 | 54 | 2.8 | 158 |
| all | 93 | 10.5 | 97 | 66 | 11.2 | 23 |

So every list has to be read, and 11 to 18 bitmaps with their impacts. Given the final bar as its floor, a standard paragraph of the mix, filtered ones included, then takes:

| | count | instructions each, estimated | in all |
| --- | --- | --- | --- |
| words of bitmaps summed | 54,000 | 90 | 4.9 million |
| postings of lists summed | 155,000 | 25 | 3.9 million |
| probes of words that are not summed | 9,000 | 60 | 0.5 million |
| one word of one document scored | 10,000 | 100 | 1.0 million |

That is 1.4 MB, or 0.15 ms at the 10 GB/s that one core read here, and 10 million instructions, or 0.8 ms at four a cycle. **The limit is instructions, not memory**, and it is a quarter of the 3.5 ms that a quiet machine took before.
Our first estimate was 0.25 ms. It took a word of a bitmap for 5 cycles, which needs AVX-512, and left out decoding and scoring.

## The design

`SumPruner` adds each word's bounds into a 16-bit sum for each document of a window, rarest first. Every few words it counts the documents that could still reach the bar, and it stops once probing those costs less than summing the next word.

| part | what it does | without it: standard | passages |
| --- | --- | --- | --- |
| (all parts) | | 4,435 to 4,735 | 2,282 to 2,495 |
| Bitmaps by shuffles | A table in one vector turns impacts into bounds of a byte. One shuffle spreads those over 16 documents. | 6,085 to 6,456 | 3,138 to 3,408 |
| The best sums first | The first window's best 20 sums are scored before anything is pruned, in place of slices that grow. | 5,650 to 6,461 | 2,940 to 3,284 |
| No passes | A disjunction goes to windows if more than ten of its clauses would have to be spent. | 5,220 to 5,756 | 2,799 to 2,892 |
| [Models of ties](query-hunt.md#ties-of-any-query) | The copies of a form are dropped unscored. Without it the slowest in 100 takes 19,482, and with it 11,941. | 4,686 to 5,192 | 2,087 to 2,295 |
| Prefetching | The window's stretches of 16 lists are loaded together. | 4,599 to 4,954 | 2,373 to 2,511 |
| (509da8f) | | 6,763 to 7,163 | 3,877 to 4,231 |

Passages have no forms, so their line for models shows the noise. The last line has the older lists, which were larger and quicker to sum: lists took 7 to 12% of a paragraph then, and 14 to 19% now.
A search that neither sorts nor has a phrase also starts with a window of an eighth of its documents, not of 2,048. The ranking benchmark always used whole windows, so that is not in these figures, and it was not timed alone.

Bounds of one byte are too coarse for a word that nearly every long text has dozens of times. Eight stop words on whole opinions took 2,871 to 4,223, against 693 to 1,162 before, which only the hunt noticed.
Checking bounds from lengths first did not help (3,035 to 4,088). Such words are now summed a posting at a time, and take 601 to 1,022.

## Results

| paragraphs | 509da8f, mean | after | 509da8f, slowest in 100 | after |
| --- | --- | --- | --- | --- |
| standard, no floor | 4,323 to 6,370 | 2,803 to 4,243 | 16,462 | 9,380 |
| with the 20th score as the floor | 4,446 to 5,223 | 2,553 to 2,938 | 18,770 | 8,060 |
| with the best score as the floor | 1,373 to 1,637 | 812 to 941 | 9,454 | 5,088 |
| passages, no floor | 5,084 to 6,404 | 3,177 to 3,860 | 15,049 | 7,002 |

*After* is 74c8095, which also has [passes over all segments](ranking-in-passes.md) and smaller lists. Shards of 2 million documents with the archive's floor were not timed again.

## What did not pay

| tried | result |
| --- | --- |
| AVX-512's instruction that spreads bytes by a mask (a7ae3f0, removed in 36911ad) | On passages 1,586 to 1,932, against 1,828 to 2,053 for shuffles on the same processor. The JVM does not say whether the processor has it, and its fallback is very slow. |
| Bitmaps a posting at a time, in one loop or by a list of places | 3,809 to 4,305, against 3,859 to 4,248 for reading them in batches. |
| Only presence for common words, each bounded by its tier's lowest impact | Counted, not built. Seven to ten times as many documents are left. |
| Other kernels, in nanoseconds for a word of a bitmap, where ours takes 9.3 to 11 | Sums in the first cache 10.1 to 10.4, aligned sums 9.8 to 9.9, sums of one byte 8.3 to 8.4, `PDEP` on bytes 12 to 14.6. |
| Sums sliced into planes of bits | Not built. One plane takes 1 ns, but it takes four or five, an adder, and a conversion at each count. We estimate a tenth of a paragraph, less what the coarser bounds leave. |
| Prefetching a bitmap and its impacts | No change. Long streams need none. |
| A table of each list's units for all 256 impacts | It was 4% with a floor, since most stretches are short. Each posting now multiplies. |
| Ordering the words by the cost of summing them, not by their length | No change. |
| Other costs for a probe (4 to 16 postings), other steps between counts | Within 5%. |
| Reading a term's tier in windows, where its impact has to be high | Within 2% on totals of eight classes. |

We twice took the time for cache misses, and twice a prefetch showed that it was not.

## What is left

The profile of a standard paragraph with no floor is flat: bitmaps 21%, scoring 21%, lists 18%, probes 11%, models 8%, counting 4%, and planning and binding 9%.
A bar that is known from the start spares only a fifth or less. A byte for each document in the commonest words would make a bitmap nearly free, and take about 100 bytes a document that the target for memory does not have.

Totals, lawyers' queries and prefixes were profiled too, and left alone. A third of a total's time and a quarter of a lawyer's query is positions, and a third of a prefix is joining its lists.
