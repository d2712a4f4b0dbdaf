# Statistics of live documents only

## The problem

Lucene counts a deleted document until a merge drops it, and replicas merge at different times. Scores would then depend on which replica was measured,
and a term's count would betray a document that was taken down.

## What is counted, and how

A field's totals are kept up to date by each write, from the lengths stored in the replaced row. At a start they are Lucene's totals less the masked rows'.

A term's count has two ways. Processor time for the terms of one standard query on a node with 500 shards of 1,000 documents, on a busy machine:

| way | microseconds |
| --- | --- |
| Each segment's count, less the masked documents among its postings: one segment a shard | 4,500 |
| the same after 120,000 writes, with two segments a shard and recent changes | 15,200 |
| The derived postings, when first wired in | 810 to 1,140 |
| The derived postings at 46b3e18 | 90 to 170 |

The first stays, for shards that the derived postings lack. Postings and mask skip to each other, so the shorter sets the cost.

**A wrong guess.** Adding up the totals of a few hundred shards looked free. With an object for each shard it was three cache misses a shard, and 7.5% of
the search threads' time on a cluster. The totals now lie in pages of 16 shards.

## One score everywhere

Lucene rewrites a query by what a segment holds. With must clauses and a minimum of should clauses, it adds the same numbers in another order where
a segment lacks a term, and the last bit of the score differs. Two replicas would then break a tie differently. So a query is rewritten once, at the coordinator,
and that one shape is regrouped so that Lucene has no choice.
