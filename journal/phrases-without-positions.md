# Phrases without positions

## The problem

A row can confirm a phrase, but reading one costs about a microsecond. "of the" would nominate nearly every document.
Lucene, with positions, took 28 ms a shard of 2 million for a phrase of common words. They are 2% of queries and a quarter of its time.

## Options

| option | memory a document, calculated | verdict |
| --- | --- | --- |
| Positions in the postings | 500 bytes | It still walks the longest lists. Not built. |
| A list for every pair of neighbours | 1,000 bytes | Simple and even, but half as much memory again. Not built. |
| Lists for pairs of dense words, and a 10-bit Bloom filter of neighbours in every entry | 200 bytes | Chosen. It takes 152 µs a shard for those phrases. |

## Which neighbours go into the filter

At first only dense words did, on the guess that two rarer words seldom share a document. Words of one topic do: the slowest
query of a run read 2,153 rows to find 14 hits. Counts for each phrase query on 500,000 documents, which do not depend on the machine:

| neighbours in more than | postings nominated by the driver | rows read |
| --- | --- | --- |
| 1 document of 16 (13036c0) | 1,188 | 60 |
| 1 of 64 | 722 | 43 |
| **1 of 256** | 618 | 44 |
| any | 711 | 60 |

With every neighbour the filter fills up. It also does for a word that a long document repeats, and those rows are the dearest to read.

Phrases with slop are left to Lucene. Their frequency can exceed that of their rarest word, so these bounds do not hold for them.
