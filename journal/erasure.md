# Each node erases alone, and a receipt waits for those that held its shard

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

The three replicas are not enough: a node that was replaced while away keeps the text. At b975c48 every
node with the data role had to confirm, unless it was drained and down. That was wrong both ways. One dead
machine held up every receipt, while draining it, or restarting it as a coordinator, gave a false `erased`.

Since 0c73b5f the controllers record each node that a shard has left, until that node reports a purge.

| option | verdict |
| --- | --- |
| A list of former members in each group, cleared in a view. | Not built. It would keep groups from merging, so the released log would replay into other view numbers, and its later commands would miss. |
| A record beside the groups, derived from the first entry of the log. | Not built. A controller that starts from a released snapshot and one that replays the log would disagree. |
| The same, begun by a command that suspects every node that ever started of every shard. | Chosen. The ledger already kept those names, for old disks. The command also follows an accepted loss of entries. |

The price is one step at the upgrade: a node that was retired earlier needs `override wiped`. We
preferred that to trusting a disk that nobody has vouched for. On a cluster made by b975c48, a dead
node that had been drained and forgotten did still have the text. After the upgrade the receipts named it,
and all said erased once it had been started.

We first took a purge to be for good. One erasure seed in 40,000 showed otherwise: a node purged its
disk, and started again on an old one just before a takedown. The controllers now remember what each node has
purged, and suspect it of that again at each start. Receipts [wait while it starts](bugs/a-receipt-says-erased-while-an-old-disk-is-starting.md). Nobody can know of an old disk whose node is silent.

## Late puts

A put that began before the takedown can arrive at any later time. It loses in the index, but passes
through the log. b975c48 waited until the receipt was 5 minutes old, by two coordinators' clocks.

| option | verdict |
| --- | --- |
| Wait by one monotonic clock. | A paused coordinator outlasts any wait. |
| Start a new view after each pass, and check only puts with older stamps. | Every round would cost every group its proofs. |
| Look each put up before it is logged. | Chosen, in b8e88cc. It is one more look-up for each put and replica, beside the survey's and the index's. Its cost was not measured. |

A look-up can itself be overtaken by the takedown and a whole pass, so it is repeated if a pass began
meanwhile. No seed of 2,000 noticed that rule's removal, nor did our first script: the replica's memory
of recent changes dropped the put anyway. `PutScreenTest` holds it.

## Receipts that keep up

b975c48 ordered a pass of every node for each 20,000 receipts, which at full size amends about 24 a second
(calculated), against 300 takedowns. It also listed all of a shard's takedowns to find the few that were open.

| option | verdict |
| --- | --- |
| One watermark of stamps for each shard, and no work for each receipt. | Not built. A takedown that got no answer can surface later, from a retry or an old disk, with a stamp below the watermark. It would read as erased at once. Fencing that needs new rules in the write protocol, and the time of erasure needs a history of watermarks for ever. |
| Each replica lists its open takedowns before its own regular pass. A coordinator intersects the three lists, and amends. | Chosen. No pass is made for the receipts' sake, but after a change of view or past 10,000 open takedowns in a shard. It still costs a read and a write for each receipt, 5% more writes at the target. |

In one run on a busy machine (5 nodes, 10 shards, a period of 10 s), 60,000 takedowns of absent ids were made
in 4 s, and all receipts said erased in an export a minute later. That shows that it works, not how fast it is.

We also kept a recovering copy out of the lists as a rule of safety. Its mutant survived, and rightly:
files replace only an empty shard, which lists nothing.

## A disk at its reserve

Three nodes on RAM disks of 150 MB, with 6 shards, were loaded with real passages until puts were
refused. Then 30 documents were taken down, with a period of 30 s. One run each, read after 50 s.

| build | documents sent | free | receipts erased | files with the text | health |
| --- | --- | --- | --- | --- | --- |
| b975c48 | 199,000 | 7 to 11 MB | 0 | 18 | green |
| puts leave room for the largest rewrite | 171,000 | 28 to 31 MB | 30 | 0 | yellow |

Going on past a shard that does not fit was the first idea, and is kept for disks that something else
fills. Alone it seemed too little: shards are about one size, so where one does not fit, few do.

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
