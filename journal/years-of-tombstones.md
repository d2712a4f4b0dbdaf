# Forty million tombstones in a shard

Deletion records are never dropped, and a shard gathers 38 million a year at the target rate. They sat unsorted behind each segment's documents. So a page of receipts
read all of them, an erasure pass put every takedown on the heap, and erasing one document rewrote them too.

| question | options | why the winner won |
| --- | --- | --- |
| Where do they live? | In the documents' segments, or **in segments of their own** | Any half hour taints every large segment of documents. Apart, tombstones are rewritten only by merges of their own size. |
| How is a superseded one hidden? | A mask, or **by the greater version** | A mask needs a map from old to new numbers in every merge, 160 MB for 40 million. A live document always outranks them, and otherwise the greatest is the answer. |
| How are takedowns listed? | Filter all tombstones, or **lists of their own** | A shard may have millions of deletes between two takedowns. Takedowns, and those not yet erased, are repeated without their receipts. |
| How does erasure find its segments? | Look up each takedown in each segment, or **each masked document's id** | Masked documents are at most a day old, so the work is bounded by a day's writes and needs no state. It also finds the earlier edits of a taken-down id. |

A file of tombstones is written in four passes over its sources, and keeps an offset for every sixteenth row. Above four million it has no Bloom filter, which would
have to be built in the heap; a lookup there is a binary search.

`TombstoneBenchmark` ran with 40 million in one shard and a heap of 256 MB, where 1.56 million used to kill a node. [The figures](runs/store.md#years-of-deletes) are all
under a second. Getting there took 27 µs of the removals' thread for each tombstone, most of it in two binary searches of the largest files.

**What remains.** A takedown stays in its file's open list until a merge meets the version that closed it, and a listing skips it by a lookup. After a mass takedown,
passes pay for that until the two files are merged. A merge of the largest files of tombstones takes minutes, and [has a thread of its own](bugs/erasure-waits-behind-a-merge-of-tombstones.md).
