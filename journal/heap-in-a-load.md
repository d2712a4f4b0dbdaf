# What a load may keep in the heap

In one run of four of `benchmarks/bulk-load`, all three nodes with 2 GB heaps died within seconds of each other, 40 s into a load of numbers. Their logs were lost, so the script now keeps them.

## What we could reproduce

Not that run. In eight more of the old code, with heaps of 768 MB to 2 GB and some with starved processors, no node died, and at most 985 MB of 2 GB was in use after marking.
So the cause below is the likeliest, and is not proven to be that run's.

Reading showed that a search keeps its snapshot, and so every write buffer of that moment, after the flush has taken them off the books. Each slow search can hold a different set.
The counting of common words is such a search: it has 30 s, and gets a twentieth of a thread on a full node.

| trial, on three nodes of 512 MB and four cores | before | after |
| --- | --- | --- |
| Three senders of numbers, and two wildcard searches a second with a timeout of 60 s | All three nodes ran out of heap within 25 s. | None did in 45 s, and none had a full collection. |
| `SmallHeapTest`'s five shapes of document in one index of 128 MB, with readers that stay until recalled | All five ran out. | None did. |

## Slow readers

| option | verdict |
| --- | --- |
| Keep the counting of common words away from buffers | It leaves every user's slow search. |
| Count a flushed buffer until all older snapshots close, as for files | One slow search would be charged for all that is flushed after it, and so stop the writes. |
| Count only the buffers that open snapshots show, and have puts wait | A search with five minutes would stop them for that long. |
| That, and recall the oldest readers after a second | Chosen. In a trial like the first above, with a timeout of 30 s, 16 searches of 50 were partial. |

## The other holes

These came from reading, except for the last.

- The open buffer could grow to the room of all buffers, and then double its table of terms. It is now frozen at its share. Its index of prefixes was not counted.
- A merge's estimate was cut by the share of masked documents, though the kept ones may have all the terms.
- A dictionary was gathered in blocks of a power of two, which G1 rounds up to as much as twice that. It is now in pages of 16 KB.
- The writer copied the positions of 32 postings, which is 1.5 GB for 32 documents of one word, and it kept every candidate for a common term.
- Documents of 24 and 30 MB killed nodes of 512 MB by themselves. With a limit of a 32nd of the heap, nine senders of the largest left 468 MB live after a full collection. With a 40th they left 399 MB, and 681 MB of 1,280.

## Wrong guesses

- The young generation's fixed quarter was a suspect. But nodes ran with over three quarters of the heap live, so G1 gives that room up when it must, at the price of full collections.
- The list of common words is bounded, and its walk of a dictionary holds one group of terms.

## A timeout that was no stall

On a starved machine `SmallHeapTest` waited two minutes in vain for its last merges. We suspected readers that pin memory, or collections without end. But the load was over, and the heap had room: at most two full collections, and 45 to 89 MB of 128 in use after marking.
The test had turned the optimizing compiler off to save time. Vector code is then emulated, and `EliasFano.addLows` alone took 83 to 90% of the merges.

| seconds of CPU, with slow readers | numbers | long and alike | one word |
| --- | --- | --- | --- |
| The quick compiler alone | 58 | 42 | 56 |
| A node's own options | 18 | 14 | 14 |

The programs now run as a node does, within the same limits. We had also replaced those by a watch on their files and their CPU. A model that had not written that judged it [laxer](loosened-tests.md), since a program that crawls would pass.

## One budget

Each part had chosen its own fraction of the heap, and they added up to over twice the heap. `HeapShare` now holds them all, and a test keeps their sum at fifteen sixteenths.

| option | verdict |
| --- | --- |
| One pool that all parts draw on | A flood of searches could take the room of takedowns, and every stage would need a way to wait. |
| Shares that depend on the node's roles | A data node could have more, but an operator could no longer read a limit off a table. |
| Fixed shares | Chosen. Buffers, merges and uploads kept theirs, since the speed of loads and the size of segments and bulks follow from them. |

The cuts fell on limits that only a failure fills: the links went from 48 parts in 128 to 9, reads by id from 32 to 8, and the four kinds of large search results from 32 to 11.
The HTTP server and the coordinator count the same bytes of a write, so they have one share.

## Not bounded

Most limits let one last item pass. Requests of up to 16 KiB are bounded only by the connections, and what a node has received is not counted until its loop takes it up.
A merge's pairs of common words are estimated from those of its sources, and a merge that finds too many [keeps fewer](bugs/a-merge-can-find-more-pairs-than-fit-the-heap.md).
