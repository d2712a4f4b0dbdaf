# One index across a node's shards, where postings nominate and rows score

## The problem

Plain Lucene took 32 µs a shard for the standard query on shards of 1,000 documents, so 16 ms for a node's 500.
Nearly all of that is a dictionary look-up and a scorer for each shard and word. A floor shared between shards cannot remove it.

## Options

Only the last was built. The figures for the others are calculated.

| option | against it |
| --- | --- |
| A directory from term to shards, pointing into Lucene's postings | A word in 1% of documents is in every shard, so 500 scorers remain. |
| One more Lucene index of everything | It needs a refresh for each write, and doubles the disk. On one shard of 2 million Lucene measured 2.2 ms a query. |
| Block-max bounds for aligned blocks of documents, summed with vectors | This was the first plan. It pays when similar documents lie together. Ours arrive at random and must stay in order of shard, and it does nothing for phrases. |
| Accumulators over all words' postings | Cheap for a flat OR, but a Boolean of best-field clauses has no flat form, and the first segment has no floor. |
| **Lossy postings that nominate, and a row of term numbers that scores** | It reads a whole row for each hit. |

Splitting the two settled most other questions. Exactness lives in one small scorer. Postings need no frequencies or positions, may
hash word pairs, and may round dates. A change in the collection's average length only loosens bounds. Merging is packing rows again.

The first version (c67819c) took 176 µs against Lucene's 19,400, and on average scanned 2,700 postings and read 35 rows.

## Which word drives

We had planned to compute the cheapest set of words that covers every possible hit, as MaxScore does, but for a tree. It turned out that
a plain order does the same: rarest first, with each word absent once it has driven. An OR then stops where MaxScore would, and an AND after its rarest word.

## A floor is worth little here

We expected a guessed floor to be the main gain, as it is for Lucene. Given each query's true 20th score beforehand, the mean fell from 121 µs
to 113 in one run, and from 121 and 148 to 115 and 121 in two others. The search's own bar is nearly there after its first pass. So no floor is guessed or stored.
Cached results were not built either: they hold only while the statistics and the top hits stay the same, and the workload rewrites top hits.

## Not kept on disk

Files should make a start take about a second instead of 5 (calculated). But three replicas of 1.9 KB would nearly double the 5.8 KB that a document
takes, and erasure would have to rewrite them.

## Where it loses

On one shard of 11,300 real documents it takes 58 µs against Lucene's 50. A search reads 54,000 tokens of rows there, and 14,500 on
the standard workload. A table of frequencies beside each long row should save about a quarter of that time for a fifth more memory (calculated). It was not built.
