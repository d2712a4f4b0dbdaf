# Ranking waits for memory, so overlap the misses

## How we knew

The first ranker did little work, about 2,700 postings and 35 rows a query, and still took 140 µs. A small C loop over 1 GB on the same busy machine explained it:

| a load that misses the cache | huge pages | small pages |
| --- | --- | --- |
| waiting for the one before | 251 ns | 377 ns |
| independent of the others | 16 ns | 17 ns |

## What was tried

Java has no prefetch instruction, but a tight loop of plain loads does the same. Each step now *touches* what it needs in all segments before it reads any.

Mean µs a search of 500,000 documents, two runs each on an otherwise idle 8-core virtual machine, with one thing changed in dc7c9c0. Its host was shared, hence the spread.

| | first run | second run | bytes a document |
| --- | --- | --- | --- |
| as it is | 121 | 148 | 2,722 |
| no touching | 214 | 191 | |
| no huge pages | 152 | 140 | 2,666 |
| a byte for every document for terms in 1 of 32, not 1 of 16 | 136 | 123 | 3,141 |

Touching is the one clear gain. Huge pages stay, since a third pair of runs, side by side, gave 121 against 135. More dense terms may gain a tenth, and cost 15% more memory for certain.

## Intersections: four ways, one result

Probing one list for another's documents was the top line of the profile, and we blamed mispredicted branches. Its share of a search, in runs made side by side:

| way | share |
| --- | --- |
| Jump ahead by interpolation, then one vector compare | 16.2% |
| A merge with no branches (41a894a, removed in 7f8dc0d) | 16.5% |
| An outline of each vector's last document, then two compares | 15.7% |
| The same on a copy on the heap | 15.2% |

A fifth, two rounds of interpolation for each document, made the whole search 13% slower. So the guess was wrong, and the simplest stayed.
Compressing a vector of hits, in place of a loop over its mask, did cut scanning from 5.6% to 3.6%.

## Ids and titles

Hits were first named by id alone. Finding each again for its title took some 25 misses in a row, so the id, version and title now lie just before the row, and arrive with it.
