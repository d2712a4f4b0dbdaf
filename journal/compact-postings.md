# Lists and positions in the code of Elias and Fano

## The problem

With 1,000 bytes of page cache for a copy of a standard document, goodput fell by 71%, and [no policy of eviction](memory-cap.md) could help. The index took 1,275 bytes and the rows about 150.

A trace of the pages that 60,000 to 90,000 queries touch, replayed through a cache that evicts the least recently used, showed why no part can simply be left on disk. Queries draw words as often as documents use them,
so every page of rare words is touched at about the same rate. Misses follow the share of the index that is in memory, and double with each 100 bytes that are lacking. The index had to shrink.

## The floor

Bytes for a document of the body field, in a segment of 400,000 standard documents. One has 253 words, 126 postings and 42 postings of pairs.
The floor is the logarithm of the number of ways to choose a list's documents, or a posting's positions in a document of known length.

| part | floor | before | now |
| --- | --- | --- | --- |
| Documents and impacts of lists, pairs included | about 230, with a byte for each impact | about 435 | 256 |
| The same of bitmaps | about 85 | 149 | 149 |
| Positions | 257, and 28 for frequencies | 500 | 365 |
| Tiers | | 36 | 36 |
| Dictionary, with short lists | | 62 | 62 |
| The whole index, in four segments | | 1,275 | 963 |

For real passages the whole went from 565 to 452, and for real opinions from 5,743 to 4,359.

## What each change gains

Old and new ran by turns in one process, on 500,000 documents and a machine that seven others kept busy. Two copies of nearly the same code differ by up to 6% in that setting.

| change | bytes | misses for a query, with 700 bytes for the index | time to rank |
| --- | --- | --- | --- |
| Before | 1,275 | 7.5 | |
| Positions (29bed3c) | 1,140 | | The mix: equal. Proximity: 5 to 15% more. Phrases of real text: up to 30% more. |
| Lists (59facfc) | 963 | 2.1 | With a floor: equal. With none: 5 to 9% more, all of it in look-ups. Merging dense batches with the list (09449c4) came later. |
| Positions decoded and compared by vectors (066ee9c) | | | Phrases of common words: 14% less, their totals 28% less, and both half in opinions. Other phrases: 4 to 10% less. |

In the end, against 509da8f, phrases take as long in standard documents, less in opinions, and **10 to 19% longer in real passages**, where a posting has one or two positions and finding them is most of the work.

The first look-up loop called its rare slow path from inside, and was 7 to 13% slower than the old lists. A call makes the compiler load every field again. Settling doubtful documents after the loop won back half.

## Options for positions

Bytes for positions alone, counted on the same segment.

| code | bytes | verdict |
| --- | --- | --- |
| Elias and Fano, over a block of 32 postings | 309 | Chosen. One position is found in a long opinion without decoding the rest. |
| Rice, for the gaps | 297 | Every position before the wanted one has to be decoded. |
| Elias and Fano, for each posting | 281 | Finding a posting then takes about 6 bits of offset, which is 94 bytes. |

**A wrong guess** was that positions could be halved. They were within twice their floor, and the lists, which looked tight at 4 bytes, had more to give.

## What did not pay

| trial | result |
| --- | --- |
| Bitmaps from one document in 12, not 24 | 39 bytes less. Ranking with no floor took 3 to 6% longer, and totals 13 to 16%. |
| A look-up in three loops, one for each dependent load | Equal. It is bound by instructions. |
| Storing every rank, and dropping the absent in a second loop | Equal. |
| Looking up a sparse window's documents in place of reading the list | Equal. |
| Loading a window's stretch of a list before seeking its ends | Equal. |
| Comparing fewer than eight positions without vectors, or searching for a lone start among them | Equal. |

## A sketch of neighbouring words

The plan was to spare position reads, and so make positions cold. c544f90 gave each document a Bloom filter of its neighbouring words, at 2.7 bits a word. A merge copies it, which a signature in each posting would not allow. f8105ed removed it.

| for a phrase, on 500,000 standard documents | without | with |
| --- | --- | --- |
| Documents whose positions are read; those that match | 458; 67 | 159; 67 |
| µs for the top 20; with a floor; with the total | 206; 74; 541 | 205; 78; 552 |
| The same, if the filter is asked before the bounds | 299; 78; 569 | 330; 109; 542 |
| Bytes a document | 963 | 1,059 |
| Misses for any query, with 700 bytes for the index | 2.1 | 4.0 |

It spares two reads in three and no time, so it was not tried on real text. Positions are stored by term, so neighbouring candidates share their blocks, while each filter is a load from anywhere. Those loads also keep all of the filters in memory.

A signature in each posting would be read in order. It was not built: positions are now a third of a phrase's time, so it could save about a quarter of that, or 3% of ranking, for as many bytes as the sketch.

## What is left

The aim of 750 bytes needs an index of about 750. About 100 are in sight, in small pieces: the ranks of bitmaps (15), tiers as lists of this kind (10), the tables of positions (8), the parts of a row that no hit needs (25), and the threshold above (39).
Dead documents matter more, since up to a third of a segment may be dead.
