# Folds, merges and the files that they write

## No IndexWriter for each shard

500 open writers would each hold buffers and a lock file, and each would decide for itself when to merge and what a delete means. A fold or merge
instead makes a writer for one `addIndexes` call. A fold gives it the terms that the recent index already has, so nothing is analyzed twice.
Making and closing the writer is about a twentieth of a fold.

## One file for each segment, and one manifest

With a stock index for each shard, a checkpoint syncs a compound file, its table, the segment's info, a file of deletions, the commit and twice the folder.
We wrote both patterns of files for 500 shards, with 250 KB a segment, three times each by turns on a busy machine:

| layout | fsyncs | seconds | of the processor |
| --- | --- | --- | --- |
| Lucene's own files and commit for each shard | 3,500 | 7.5, 5.3, 4.8 | 1.9, 1.2, 1.4 |
| One file for each segment, and one manifest | 503 | 1.0, 1.6, 1.5 | 0.3, 0.8, 0.8 |

The log's fsyncs share that disk, so the second won. It also creates 500 shards in 0.3 to 0.7 s, and keeps one memory map and no open file for a segment.
The costs: stock tools cannot open the folder, and a damaged manifest loses every shard of the node rather than one.

## Bodies

Lucene compresses stored fields in blocks, and compresses them again whenever it merges a segment that has deletions. Every segment of a small shard has some.
So each body is compressed once, alone. Mean bytes and microseconds for one document:

| | raw | LZ4 | Zstandard, level 1 |
| --- | --- | --- | --- |
| standard documents | 1,546 | 1,218 in 7.5 | 825 in 9.3 |
| real text | 6,115 | 3,648 in 27.7 | 2,442 in 27.5 |

Zstandard costs a native library, and saves a sixth of the whole index.

## When to merge

Merging a document costs 35 µs in shards of 1,000 and 13 to 15 µs in one of two million. The difference is the dictionary: a small segment has far more distinct terms
for each document. Plain searches no longer visit segments, so under writes we wait for ten of a size. Sorts and facets do pay for each segment, so a quiet node tidies.

**A miss.** The first version kept a merge's sources until the next checkpoint, and an idle node has none. After a load and its tidying the files were
4,150 bytes a document instead of 1,920. A commit now follows within 5 s of a merge.

## Pace

At full speed a fold takes one core for 3 s, and merges take another for longer. One node pinned to two cores, with 150,000 documents in 200 shards,
3,000 writes and 3,000 searches a second, and no deadline. Other work shared those cores, so the runs differ widely:

| | p90, ms | p99, ms |
| --- | --- | --- |
| full speed, two runs | 42, 14 | 521, 3,318 |
| a fifth of a thread, rising with the backlog | 11, 51 | 67, 171 |

A lower scheduling priority was the other choice. It needs a native call, and it starves folds on a machine that other programs keep busy. A thread at low priority
can also hold up a collection, or the ledger's lock. Pacing has none of those faults. It does not reach the packing of the derived postings, which writes no file.

## Pauses

Young collections of 100 to 330 ms came just when the heap was full to its committed size. G1 gives memory back after each marking, and takes it again in the middle
of a pause, where every page faults. In a load, the collector's system time was 3.8 s against 4.1 s of user time, and 0.2 s with the heap touched beforehand.
Touching it all would make six nodes on one machine claim 24 GB at their start, so the heap merely never shrinks. Growing for the first time is still slow.

## Erasure

Erasure is a checkpoint, a rewrite of each segment that has a version of a taken-down id, a commit, and a wait until no search or export reads the old files.
It first rewrote every segment with any superseded row (427b00a). Under steady updates that is the whole index at every call, so it was narrowed to takedowns.
