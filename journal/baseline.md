# The baseline

The tag `baseline` is commit `3b9c0b7`. Every later version is measured against it, with
`benchmarks/goodput`, whose command line works on both.

## What it is

The first commit at which the main job ran from end to end and the whole test command passed. Every
search there goes shard by shard through Lucene's own scorers, with one score floor shared among a
node's shards, and with recent changes in an index in memory.

## Choices

**Controllers came first.** The plan allowed a static shard map and the peer proof alone at this
point. Views and marks shape the log's positions and every message, so a first version without them
would have been written twice. The baseline therefore already pays for a read of the marks in each
batch.

**The derived index was left out.** Its module is in the baseline's tree, but nothing calls its
ranker. It was ready a few commits earlier, and was held back so that its gain could be measured on
the same driver and the same replication. The baseline was not slowed in any other way.

## A wrong guess

The design's figure for plain Lucene, 18 ms of CPU for a query over 1,000 shards, is for merged
shards and one field. The standard workload searches title and body, and a freshly loaded node had
3.7 segments a shard (1,844 for 500). The first run on a busy machine cost 44 ms a query, writes and
merges included. Fixed costs are paid for each shard, segment, field and term, so they multiply.
