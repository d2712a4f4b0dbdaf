# Rewrites move positions in bulk, and keep a dictionary with its sample

## The problem

Flushes, merges, erasures and cuts for a rebuild are all one writer. Soon after a load, merges took 2.4 of the 25 cores that 16,000 queries a second kept busy, and erasure and rebuilds missed their targets.

A standard document has 270 positions, 260 postings with its pairs, and 2.2 KB to write and read back. At 5 ns a position, 4 ns a posting and 1.2 ns a byte, with 2 µs for terms and rows, an erasure's floor is about 7 µs.
A merge also finds its pairs again, for 180 cache misses, so its floor is about 11.

## What it gave

`RewriteBenchmark`: one thread's µs for a document, without the first round. The builds ran side by side on a busy machine, where rounds differ by a quarter.

| | `f12fc68a` | now |
| --- | --- | --- |
| flushing 4,096 | 25 to 35 | 23 to 34 |
| merging four of those | 26 to 33 | 17 to 25 |
| merging 393,000 with four of 32,768 | 36 | 24 |
| erasing one in 230 of 393,000 | 14 to 18 | 9.5 to 15 |

A whole process that erased from 600,000 documents took 16 µs for each, in six passes. Side by side with `f12fc68a` it was 17.0 against 20.9, a smaller gain than the thread's.
Passes that make a new dictionary are the dear ones. **So erasure costs about half of the 30 to 41 µs of `78e2706b`, and the aim of a third is still missed.** A node of 240 million documents needs 64 minutes of threads, or three at once, which was not run.

Each change by itself, from the profiles:

| change | saves, µs a document |
| --- | --- |
| Positions travel as gaps, which are the same in any block. Each source decodes up to 2,048 at a time (`PositionWindow`), and a posting is copied by one vector subtraction. | 3.6 in a large merge, 1.8 in a small one, 0.5 in an erasure |
| New numbers are gathered with no branch and no call in the loop, and long lists are ordered by their ranks in a bitmap. | 5 in a large merge, 2 in a small one |
| The next term is found by a pass over one long for each source (`TermQueue`), and not by a heap. | 0.8 in a small merge |
| The dictionary of sources is kept. | 2.6 when it can be |
| Ids are sorted once for a rewrite, and not at all for an erasure. | 1 in an erasure |
| Terms are sorted as longs, which the JDK does by vectors. | 1.3 in a small flush |
| Impacts from a table | 0.3 |
| Elias-Fano lows and highs packed by `Long.compress` | 0.3 |
| Presence bits gathered in a register | Lost in the noise |

[An earlier try](cost-of-a-write.md#what-failed-or-was-not-built) at decoding whole blocks had gained nothing. We did not find out why.

## Keeping a dictionary

A dictionary holds scraps of documents, so every rewrite made a new one and packed half of the sources again. Now its sample is the documents whose ids hash below a bound, and the bound lies in the dictionary's own header, as a number that Zstandard never gives.
A rewrite that drops no short source of the sample keeps it. No format changed, and an older dictionary is never kept.

| sample | outlasts a pass that drops one in 230, by arithmetic | a segment, bytes a document |
| --- | --- | --- |
| 256 KB | 25% | 2,190 |
| **64 KB** | 70% | 2,199 |

Real passages were not measured with the smaller sample. Searching the dictionary for a dropped document's text was the other idea. Forms share long passages, and a short scrap would have escaped, so it was not built.

## Wrong guesses

- **That sources were cheap.** The profiler loses the Java stack inside Zstandard, so a tree of the writer left out a sixth of its time. That was part of what the earlier erasure [could not account for](renumbering-for-erasure.md).
- **That a window may hold a whole block.** Documents of one repeated word have blocks of a megabyte, and every source of a merge kept one. `SmallHeapTest` ran out of heap. Such postings now go straight to the writer.

## Not built

- **Blanking only the taken-down documents, in a copy with the same numbers.** Lists that they are not in could be copied unread. But two thirds of all postings are in lists that half an hour's takedowns reach, and the file must still be written. We put it at 5.5 µs, for holes in the format and a second kind of rewrite.
  At the target's rate no design that leaves no trace can follow the takedowns alone.
- **Carrying pairs through a merge.** They are a quarter of a large one. A larger segment has more common words, whose pairs no source has.

## The policy did not move

The cost of a merge in `MergePayoff` is now 16 n + 400 √n µs, where it was 1,150 √n. We also tried merging once searches had paid that once, and not twice.
Three `StoreBenchmark`s shared four cores, each with 200,000 documents, 1,500 writes and 3,000 searches a second. These are µs for each write, in the two of four steps of 50 s in which none fell behind:

| | searches | merges, flushes and commits |
| --- | --- | --- |
| `f12fc68a` | 438, 453 | 75, 91 |
| **now** | 426, 454 | 61, 146 |
| paid once | 418, 436 | 66, 111 |

A step has one large merge or none, so the second column says little. Over all four steps its means were 131, 111 and 109. The two rules are within the noise of each other, as [the model](segment-sizes.md#what-searches-pay-for-segments) had said, so the rule and the sizes of buffers stay.
A real cluster on those four cores spent more on compiling than on anything else, and gave no usable figure.
