# Which cursors a damaged log may keep

## The problem

Three seeds in four million ended with a shard that waited for an override, after the loss of only one
replica. The promises say that it comes back by itself.

Since `2646925` a node dropped every cursor of a log that failed a checksum, because the damage might
have cut off the record that a shard was emptied. Without cursors it cannot show that it holds what a
mark names. That is safe, and costs nothing while the mark's other holder is well.

Our guess from the final states was that this rule was too strict for a log damaged during a move. The
traces showed otherwise: in all three the node that dropped its cursors **had lost nothing**. Its log
had been damaged before an earlier start, and it had recovered. The damaged frame stayed on the disk until
the next trim, and each start counted it again. `424ca57` takes a log that goes on from before the
damage as whole.

## The same hole, from a power cut

That left the question of what else fails a checksum with nothing lost. The simulated disk kept a prefix
of the unsynced bytes, but no file system promises that: a file's length can reach the disk before its
blocks. With zeros in the unsynced tail, 3 of 150,000 seeds left a shard waiting, against 3 in 4 million.
A power cut of a whole cluster could do it with no loss at all, if one replica was marked.

| option | outcome |
| --- | --- |
| Take damage in the last frame for a torn tail | Unsafe, and not built. That frame may be the record of the emptied shard, with a flipped bit. |
| Trim the log before creating a shard | Not built. No old cursor would be left, but each move would wait for a checkpoint. |
| Keep each shard's creation position in the manifest | Not built. It is exact for each shard, but the index would have to know of log positions. |
| A *fence* beside the log: an empty file, named after the position of the last creation | Chosen, in `2cf6926`. A log that reaches it keeps its cursors, however it ends. It costs three fsyncs for each batch of shards created. |

A log that ends before the fence loses the cursors of all its shards, and not only of those created.
It has then lost a frame that was durable, so it is the one loss that the promises allow.

Reading for this found one more way to lose a sound log. A segment that held only zeros could be left
first in the folder by a trim that a crash cut short, and the reader then dropped all the rest. Such a
segment is now deleted first. No seed had found that.

## Details of the behaviour

If no segment can be read at all, a read error counts as a bad sector only after ten minutes. A bad sector in a segment or a small file is treated as damage. One in the log stops erasure until the node's shards serve, and a segment's bad inode until the file system is repaired. With any other bad inode, or a disk that is unreadable at the start, the node exits and removes nothing. A controller fetches a new log only onto a disk that takes writes, and needs both other controllers for it, or three of five.
