# Catch up from a history on disk, not by comparing

## The problem

A follower reads its peers' ids and versions from memory. By the history's own accounting a frame of one write takes about 560 bytes, so 64 MiB are three minutes
at a large node's 720 writes a second. After any longer absence it compared every row, which was projected at 20 minutes for 240 million.

The floor is to read what changed. An hour is 2.6 million writes, about 1% of the rows.

## Options

Only the last was built. The figures for the others are arithmetic.

| option | cost after an hour away | against it |
| --- | --- | --- |
| Ask for the rows above a stamp | 1% | Wrong: a write with an earlier stamp may land later. |
| Digests of ranges of ids, made when asked for | Both nodes still read every row. | It saves only the network. |
| Digests that are kept up to date | Changes are spread evenly, so 72% of ranges of 128 rows differ. | A superseded tombstone has no mask, so the digests of files do not add up to the shard's. They would have to be stored with each commit. |
| An invertible Bloom filter of the difference | 1% to send | It takes a pass over every row to build, or the same upkeep. |
| **Keep the log's ids for longer** | 1% | It does not help a damaged copy, which has no place in any log. |

A position in a peer's own log is a sound watermark: it orders arrivals there, and followers already store theirs. So no message changed. The heads have no text, so erasure need not visit them.

## What we got wrong

- The files were at first never synced, since they only save time. But the log is trimmed behind them, and a power loss would then leave a hole. Each chapter of 128 KB is now synced.
- A start writes its replayed frames again, and a follower that asked meanwhile found the files short of the memory, and compared everything. A request now waits for the writes that are under way.
- Ids are not text, but a node that reports a shard as purged should not keep a list of them. A trim removes the files that name a shard which has left. So each move away costs a node its history.

## What is left

The repair of a damaged segment still compares all rows of its shards.
