# How large the derived segments are

This first part is of the index of `b975c48`. Every segment costs every search a look-up for each word, and every merge costs CPU and heap.

## On 500,000 documents

Two runs each of dc7c9c0 on an otherwise idle 8-core virtual machine, after 300,000 writes:

| largest segment | tail | segments | µs a search | µs of merging a write |
| --- | --- | --- | --- | --- |
| 16,384 | 2,048 | 49 | 173, 230 | 22, 25 |
| **65,536** | **2,048** | 16 | 121, 148 | 35, 37 |
| 131,072 | 2,048 | 11 | 126, 124 | 47, 41 |
| 262,144 | 2,048 | 6 | 145, 104 | 45, 46 |
| 65,536 | 512 | 16 | 123, 130 | 54, 55 |
| 65,536 | 8,192 | 12 | 122, 142 | 27, 29 |

A segment costs a search about 2 µs. Past 65,536 the gain is within the noise here, and packing needs more heap. A tail of 8,192 would save
8 µs a write. But a tail has no help for phrases, and four times the rows to read for one of common words.

## On millions

With 65,536 at most (until dc7c9c0), 20 million documents made 313 segments. On 6 million, look-ups were a fifth of the profile. Side by side there, on a busy machine:

| largest segment | mean µs | median | bytes a document |
| --- | --- | --- | --- |
| 65,536 | 614 | 321 | 1,921 |
| 262,144 | 499 | 217 | 1,792 |

So the limit grows with the node, to an eighth of its documents, as far as the heap allows. The two extra bits of document come out of the phrase filter.

## Bulk loads

Merging by doubling packed a loaded document at every size, for 79 µs, which was the largest cost of a load. Nobody searches then, so tails now
wait until they fill a segment or a sixteenth of the heap. The sixteenth search ends the wait. Counting searches needs no clock, and leaves bursts of writes under queries as they were.
Packing was then 11% of a node's CPU in a load, where it had been about a quarter.

## Freeing a segment

Counting references would cost each search two contended writes for each segment. Leaving it to the collector would hold gigabytes until an old collection.
A replaced segment is closed two seconds later. A search that outlasts that gets an exception from the JDK, never freed memory, and goes through Lucene instead.

# What searches pay for segments

This is of today's mapped segments, on a shared machine. Merges went by sizes alone, whatever the searches. But a node of six has 3 searches for each write, one of 27 has 12, and one of 300 has 140.

| documents | 128 | 512 | 2,048 | 8,192 | 32,768 |
| --- | --- | --- | --- | --- | --- |
| µs that one more segment adds to a search of 50,000 documents, in two runs | 3.4, 7.5 | 4.9, 7.0 | 7.3, 9.3 | 12, 14 | 27, 30 |
| the same for a write buffer | 4.9, 10 | 8.0, 13 | 16, 20 | 44, 47 | |
| µs a document to flush so many | 54 | 37 | 33 | 28 | |
| to merge four segments into so many | | 61 | 38 | 29 | 18 |

So a segment costs about 2.5 + 0.11 √n µs, dead documents included, and a merge 16 n + 1,150 √n. A model with those costs gave these ms a second, for merges and for what searches pay above an index with nothing to merge:

| documents; puts and searches a second | 500,000; 1,250; 4,333 | 50,000; 48; 8,333 | 2.2 million; 1,060; 16,000 | 500,000; 1,250; 500 |
| --- | --- | --- | --- | --- |
| by sizes alone, as it was | 522 | 231 | 3,241 | 232 |
| always two of a size | 506 | 231 | 3,646 | 241 |
| a buffer of 1,024; of 4,096 | 502; 479 | 233; 220 | 3,669; 3,701 | 237; 191 |
| also once searches have paid the merge's cost | 452 | 130 | 1,166 | 232 |
| **twice its cost** | 488 | 152 | 1,242 | 232 |
| four times | 522 | 164 | 2,160 | 232 |

We had expected the number of segments in a merge to matter, and it hardly does. On a large node the loss is in dead documents and in segments of middle size, which the old rule left until a third of all was dead.
`MergePayoff` is the rule for renting skis. Its counts begin again with each new file: carrying them over through merges gained under 5%. Flushing by the same rule gained nothing.

Real indexes then took the same writes and searches in turns, in one process, once. These are µs for a search, with its share of puts, flushes and merges:

| | by sizes | paid 1.5 times | paid 3 times | 1.5 times, and a buffer of 512 | of 4,096 |
| --- | --- | --- | --- | --- | --- |
| 50,000 documents, 139 searches a write | 97.4 | 83.7 | 84.8 | 84.0 | |
| its segments, with the buffer | 5.2 | 3.0 | 3.4 | 3.6 | |
| documents merged for each write | 2 | 17 | 8 | 12 | |
| 250,000 documents, 2.8 searches a write | 292 | 284 | | | 269 |
| its segments | 8.4 | 6.0 | | | 5.6 |

We took twice the cost, and 4,096 documents for a buffer that fills within 4 s. The gain on millions of documents is the model's alone.
A first comparison in two processes showed no gain at all, since their cores differed by as much.

A segment that is partly out of memory earns no such merge, because replacing it makes searches miss for seconds.

## Details of the behaviour

A segment that reaches two fifths of the free disk is split. One is also no larger than what leaves searches half of the free memory while it is written, since its pairs are found in scratch memory. An erasure with no room for that leaves out the pairs, which slows some phrases.

The text of an edited or deleted document is due after 20 hours, and an hour later merges begin to come before searches. Moving one small shard away rewrites all of its copyset.

A damaged segment of release 0.1 gives all its versions or none. One of 0.2 that has not been rewritten loses its short sources if its one dictionary is damaged.
