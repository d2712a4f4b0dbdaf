# One kind of segment file, one mask and one commit

The store had a Lucene segment for each shard at each fold, three masks on each, and a second index derived in memory. A checkpoint of 500 shards wrote
and synced 500 files, and a start had to rebuild the second index. This replaces [that design](folds-and-files.md) and [saved rows](saved-rows.md).
The options below were weighed by reasoning and by the tests named; only the winners were built.

## A segment spans shards

A flush is now one file of documents and one of tombstones, whatever the shard count. Documents are numbered by shard and id, so a shard is a range:
dropping it sets a range of the mask, and reads no file. Each segment's entry in the manifest also names the shards that still count in it, so a shard that
is dropped and created again does not see its old tombstones.

The price is in three places. Erasing one document rewrites its neighbours. A move cannot ship files. And one damaged file costs a node every shard in it.

## One mask

A commit must not mask a document whose successor is only in memory, or a crash would leave the id with neither. The old store kept a *settled*, a *frozen*
and a *current* mask for that.

| option | cost |
| --- | --- |
| Three masks, as before | Every flush and merge translates three, and several flushes at once would need more. |
| **Commit only a snapshot taken at a freeze, once its buffers are flushed** | Every commit forces a flush. |

The second won: while searches run we want small buffers anyway. Its one trap is that dropping a shard must work on a full disk, where nothing can be flushed.
So creating, dropping and importing edit the last committed catalog and the live one with the same function, and need no flush.

**A miss.** There was a second trap, which a review found. If the disk fell to its floor between a merge and the next commit, that commit could not flush, so the merge's sources
were never released and the disk stayed full. A commit that frees more than the buffers hold may now flush into the floor.

## Ids are stored twice

The searchable index has each document's id, and so do the rows that hold versions and bodies. That costs about 20 bytes a document, and buys two things.
The rows are checked at every read, where the index is checked only on first use, and a takedown that missed its document would be the worst kind of error.
And rows alone are enough to build the index again, so a new format of the index, or a new analysis, cannot strand data.

A binary search of checked rows takes microseconds, and a put of a new id asks every segment three times (survey, screen and apply). So each segment has a
Bloom filter of 12 bits an id, in checked blocks of one cache line.

**A miss.** Documents are indexed outside the lock that takedowns need, and compared with the held version only afterwards. So a stale put could follow
the live one into the buffer, dead on arrival. The buffer finds an id's *last* document, and a search by `ids` then missed the live one. The comparison with brute force
caught it, on shuffled changes. Stale puts are now left out before indexing.

## Moves send versions, not files

| option | cost |
| --- | --- |
| Write a segment of the one shard, and send that | A walk over the whole dictionary of every segment for each shard, which for 1,000 small shards is quadratic. It needs free disk on the sender, which is often being drained because it is full. |
| **Stream the current versions, with their packed bodies** | The receiver analyzes them again, at the speed of a load. |

The second sends under half the bytes and no dead text, and shares its builder with the migration. A shard of two million documents now takes minutes of the
receiver's cores where copying files took one. Shipping whole files when a segment has only that shard would win that back.

## Migration

It reads only the old rows and bodies, never Lucene's part, so it works with any later Lucene. We chose to start again after a crash rather than resume shard by shard:
a manifest of two formats would have needed the old reader in the running store. The cost is disk for both copies. `MigrationTest` copies the folder before every write
of a migration and opens each copy, against a sum that b975c48 itself computed.

## Heap for merges

[A closer estimate](memory-cap.md#heap-for-merges) has since replaced the one here. The writer of the searchable index works in the heap, so a merge is limited by an estimate of that, and with it the size of a segment. The first estimate went by the sources' bytes alone.
Tables of 5,000 different numbers, in a 512 MB heap of which 200 MB was taken, then needed 15 full collections and peaked at 498 MB. Counting different terms too halved those segments, and left 4.

## Not done

A damaged segment is given up whole. Its rows carry their own checksums, so all but the shard that was hit could be rebuilt from them. That is no faster than copying from
a peer, but it would matter if all three replicas were damaged at once, in different places: before, that lost nothing unless it hit one shard three times.
