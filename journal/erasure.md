# Each node erases alone, and a receipt waits for all of them

## The problem

Text must leave every disk in time, and the receipt must never say so too early. A crash, an old disk,
a copy of a peer's files and a node that was replaced while away can each hold text that no list of
pending work knows about.

## Finding the work

| option | verdict |
| --- | --- |
| A durable list of shards to erase. | Not built. It goes back in time with an old disk, and does not travel with copied files. |
| Rewrite every segment with any superseded version. | What the index did at first. Under updates that is nearly every segment, at every pass and start. |
| For each takedown in the shard, ask each segment whether it has that document. | Chosen. It keeps no state, so it is right after anything, and a pass with nothing to do rewrites nothing. |

## Who must confirm

The three replicas are not enough. The controllers used to forget a lost node once its replicas were
rebuilt, ten minutes by default. A receipt would then have said erased while that node's disk still
had the text. Now a lost node stays listed until it returns or is drained, and every data node must
confirm. The price is that one dead machine holds up every new `erased`, though no erasure. Recording
which shards each node once held would narrow that, and is the next step for large clusters.

A put that began before the takedown can be sent again until its timeout, and could pass through a
log after the inspection. So a receipt is not amended until it is 5 minutes old.

## Pace

1 million standard documents, 1,000 shards, 6 nodes on one 32-core machine, 1,000 queries and 240
writes a second. The machine was very busy (load 70 to 105), so latencies say little. Rows are those
rewritten by one node, which holds about 500,000, ordinary merges included.

| pass | rows | took | meanwhile |
| --- | --- | --- | --- |
| At full speed, after a start | 447,000 | about 30 s | |
| At full speed, twice in a row | 477,000 | about 30 s | The median query went from 5 to 8 ms up to 10 to 23 ms. Every answer was in time. |
| With 60 s to spare for rests | 438,000 | about 90 s | 99.92% of queries were in time, over 230 s. |

The wrong guess was that a pass would be small. A takedown for every shard or two makes it rewrite
nearly everything, since most documents are in their shard's largest segment. At full speed that is a
thread on every node at the same moment. Three changes followed:

- A pass rests between shards, for up to 19 times as long as it worked and an eighth of the period in
  all. With the default hour, the pass above would be spread over about 8 minutes (calculated).
- It commits after each shard. Before, the old files could stay until its end.
- A node that only has to show that it holds nothing of a shard no longer makes a second full pass.

Full-size shards were not measured. At the 15,000 rows a second seen here, one of 2 million documents
takes over 2 minutes (calculated), so a node with more than about a dozen, all with takedowns, needs
a longer period than the default.
