# How large the derived segments are

Every segment costs every search a look-up for each word, and every merge costs CPU and heap.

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
