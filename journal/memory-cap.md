# Searching with less memory than the files take

The target is 1,000 bytes of memory for a copy of a standard document, whose files take 2,150. Of those, 750 are postings, dictionaries and columns, 500 positions, 180 rows and 720 sources.
The trials had three nodes of 700,000 documents on six cores of a busy machine, in one cgroup, at 1,000 or 1,500 queries a second with writes. The disk reads 8 MB ahead.

| design, at 1,000 bytes | pages read for a query | outcome |
| --- | --- | --- |
| Advise random reads for sources and positions only | 300 | 7 to 9% of queries were answered in time. One miss in the rest reads 8 MB, and evicts as much. |
| Advise random reads everywhere | 13 to 18 | No collapse, but at 1,500 a second only 70 to 84% were in time. |
| **That, and tell the kernel which pages are used** | 5.7 | All were in time at 1,000 a second. |

The first was our plan, and the code of `85e9080` advised nothing at all. The second has a trap: since Linux 6.3, a use of a page through such a mapping does not count, so the cache is first in, first out.
To learn what the best policy could do, we emptied the cache and watched it fill with no cap. At 1,000 bytes a query still touched 5 or 6 new pages, and at 1,100 under 3. So the third design is about as good as evicting the least recently used.

A search already asks its section to check each range that it reads, which tests a bit for each block. Clearing those bits now and then shows which blocks are in use, at no cost to a search while memory is ample.
`MADV_POPULATE_READ` on the resident pages of those blocks counts as a use, and reads nothing.

| option | why not |
| --- | --- |
| Lock the busy parts in memory | The usual limit is 8 MB, and with too little memory a node would be killed rather than slow. |
| Have the operator lower the device's read-ahead | A default must be safe. |
| A second, ordinary mapping that a thread touches | A page that is evicted just before the touch costs 8 MB of reading. |

**A wrong guess.** We took positions to be rarely read. A minute of queries touched three quarters of their pages, since phrases of common words look all over them.

A miss costs about 25 µs of processor time in this virtual machine. The trials that met an erasure pass had two to five times the misses while it ran.

## The target is missed

Those trials were far below goodput. At goodput, with `fd35d6b`, 1,400 bytes cost 18%, and 1,000 cost 71% on a quiet machine. On the busy one, three tries at 1,000 held about half the uncapped rate once, and no rate that they tried twice.
Higher rates bring more writes, whose merges pass through the cache and whose dead documents dilute it. A node under a cap also loses its huge pages.
The limit is what searches touch: about 1,200 bytes a document within a minute. No policy of eviction can go below that, so the next step is in the format, or in phrases that read fewer positions.

[A smaller index](compact-postings.md) was that step. In the one-process trial below, misses for a query at 1,000 bytes fell from 8.9 to 2.6, and are 13 at 750.
[At goodput](runs/store.md#memory) a cluster now keeps 54 to 59%, or about 70% by its CPU, so **the target is still missed**. The run before the change to merges below met 76% for 3 s, but held no rate.

The limit is about 4 misses a query, at 100 µs of CPU each on that machine, where 80% allows about 2. Under writes the index takes 1,160 bytes for each live document and not 963, because of dead documents and the dictionaries of small segments.
Just after a rewrite had removed the dead, a query missed 1.1 to 1.4 times in place of 2.6. So the next thing to try is to win back waste sooner while memory is short. It was not built, since each such rewrite slows searches for a second.

## A merge under the cap

One node's index ran in one process and one cgroup, with 400,000 documents, 1,200 queries and 800 writes a second, and 1,000 bytes of cache, on four cores of a busy machine. An erasure then rewrote a segment with 85% of the documents. One run each.

| design | misses for a query while it is written | around the swap |
| --- | --- | --- |
| As it was | 3 to 8 | 13 to 25 misses for six seconds, with a p99 of 86 to 169 ms. The old file kept a quarter of the cache until it was removed. |
| Evict the old file at the swap, and read the new one ahead | 3 to 7 | 16 to 20 misses for four seconds. Copying the sources still flushed the cache. |
| That, and drop what the merge has copied and written | 2 to 5 | A p99 of 930 ms for two seconds: the new file is wholly cold, and each miss waits behind the read-ahead. |
| **That, but load it 256 KB at a time, before the swap and again after** | 2 to 3 | Slow for 0.9 s, with a worst answer of 400 ms. |

This is the worst case, since the two files cannot be in memory together. A segment that is a small part of the node should be in memory by the time of the swap, but that was not measured.

## Huge pages

With ample memory the opposite matters: on 27 virtual machines, `MADV_COLLAPSE` on the segments raised capacity from 15,500 to over 19,500 queries a second. But a huge page stays in memory whole if any part of it is used.
So a node joins pages while 95% of its indexes are in memory, and splits them all below 85%.
Joining the short-lived segments of flushes took 40 to 85 µs a write over three nodes, so segments of under 32 MB are left alone.

## Heap for merges

A merge's heap was estimated as two thirds of the index that it writes, which held a 2 GB heap to segments of 300,000 documents. The writer takes one field at a time, and keeps only its dictionary, its pairs and a few arrays.
Each segment now counts those when it is opened. A shard of 2 million documents then settled in three segments in a heap of 2 GB, and was erased with no full collection.
