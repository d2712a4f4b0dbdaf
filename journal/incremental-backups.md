# Incremental backups compare versions, and lists of takedowns are sorted on disk

## The problem

Every backup was full and went through one process: 17 hours for 2 billion documents, at the 31,700 a second that a small cluster gave. One failure began it again.
At the target's 6,000 writes a second an hour changes 1% of the ids, and a day a quarter. The floor is to move only those.

## What has changed since the base

Only the last was built.

| option | against it |
| --- | --- |
| All above the base's highest stamp | A write with an earlier stamp may land later, and would be missed for good. |
| The replicas' [histories](history-on-disk.md) | They reach back hours, and end at each move or repair. A daily backup would nearly always fall back on something else. |
| A digest for each page of 1,024 ids | After an hour, all but one page in 60,000 differ. |
| List the versions, compare them in the command, and fetch what differs | Two rounds for each page, and a second way to read by id. |
| **Send the base's fingerprints with each request** | The replicas still read every row. But a row is in memory, and about 30 bytes travel for it, against 1,700 for a source. |

An increment could also have been merged with its base into a new full backup. Each would then stand alone, but take the whole disk and rewrite all of it each time.
So increments form a chain, and a restore merges them by id. The newest list of ids decides what exists, so an id that an override lost does not come back from a base.

A shard is the unit of resuming and of sharing among machines. It takes about a minute at full size, so nothing finer was needed.

## Takedowns

`receipts` and `restore` each ask which ids of one list another lacks, and held both in the heap: 2 million needed 768 MB. Two lists of one cluster are in the same order, but a restored
cluster may have another shard count, and people edit lists. So both go through Lucene's `OfflineSorter`, in 16 MB. A restore also keeps a compressed copy of the list that it checked,
since a scheduled export may replace the file before it is written.

## A restore in pieces

A restore ran at 86% of a load's speed. It sent one bundle of each shard at a time, and the controllers committed each. With six shards that kept 6 MB on its way, where a load keeps 50.
Since a shard is the unit of resuming anyway, it now goes as pieces of one bundle, 32 at once over all shards, and the controllers hear only of its end.

## A damaged list of ids

It used to stop a restore, though a full backup is never read by it. An increment is now merged with its bases by id if its list is unsound. That gives the listed ids and any that an override lost,
so it is exact if it has no more than the manifest counts. Otherwise the restore is still refused.
