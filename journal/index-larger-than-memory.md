# Staying alive and fast under a memory limit

## The problem

With [owned memory](owned-memory.md), goodput at 1,000 bytes a document was 50 to 77% of that with no limit, and at 500 a node died in every run.
We logged the cgroup's counters beside the pool's, each second, for three nodes of 300,000 documents just after a load. That showed four faults. No node died in that run, so which of them had killed the others is not established.

| fault | what the log showed | now |
| --- | --- | --- |
| A merge had its own copy of its sources' dictionaries, and a load's small segments have large ones. | 1,000 to 1,240 bytes a document were pinned, twice the budget. Once merged, 150. | A merge reads the section that searches read, and holds only the blocks at hand. |
| The margin came on top of the JVM's planned share, which has one of its own. | The pool got 190 of the 1,000 bytes. | The margin is kept beside what has in fact been taken. With a million documents the pool gets 920. |
| One thread followed the budget and filled the pool, and took room that it had only reserved for resident. | (from the code) | Each has a thread. The budget is read again after each 16 MB of growth, and counts all of the cgroup's use. |
| Nothing stopped pinned parts from growing. | | Puts are refused at two thirds of the budget. |

The first reader of the cgroup took 1.4 ms, a third of it in the JDK's own call. At twenty looks a second that was 2% of a core, so it now looks two to ten times.

## Which blocks to keep

Queries are drawn independently, so the best cache keeps the blocks that are asked for most, and recency tells little. A clock with counts cannot do that: it forgets a block when it evicts it, and must keep each newcomer for two rounds.
Now every block, present or not, has the share of the last 32 periods in which it was asked for. The best fill all but a 24th of the room, and a clock turns over the rest. Periods are counted in misses, so there is no timer.

One node, 300,000 documents in 1,071 bytes each, the third round of 10,000 queries, one run each:

| budget, bytes a document | misses for a query: clock | popularity | µs of the search threads: clock | popularity |
| --- | --- | --- | --- | --- |
| 834 | 0.57 | 0.46 | 332 | 347 |
| 417 | 6.7 | 4.9 | 780 | 628 |

With no limit it took 241 µs. A miss took about 110 µs of processor time in this virtual machine: six tenths in the read, and over a quarter in taking and freeing pages.

## Whole clusters

Three nodes of a million documents on 12 quiet cores, at `5949a9d2`, where the index and rows took 1,120 bytes. The load ran under a limit too. No node died.

| run | no limit | 1,000 bytes | 500 bytes |
| --- | --- | --- | --- |
| 1 | 6,946 | no rate was held in the time given; 6,936 had 99.7% | 1,040 |
| 2 | 6,850 | 6,408 | 987 |

**We had expected 9 misses a query at 500 bytes, as one node alone has, and the cluster had 35.** A query misses each of its terms once in each segment, and again on each replica that surveys or pilots it.
The lone node had nearly one segment. A local cluster with four or five files a node had 23, of which six tenths were postings, a third positions and 6% rows.
The disk then served about 38,000 reads a second with half of the cores idle, so the rate is set by the queries that miss hundreds of times in a row.

| not built | why |
| --- | --- |
| Free a turn's blocks in one `process_madvise` | It could save a tenth of a miss, and misses are bound by the disk. |
| Win back dead documents sooner | By the model, the merges cost what the misses save. |
| Let misses earn merges into one segment | A merge's scratch is 500 bytes a document, which such a node does not have. |
| Keep a rare term's positions beside its postings | It would save about a fifth of the misses, and is a change of format. This is the next thing to try. |

## A bad disk under load

Three nodes of 150,000 documents on three busy cores, at 300 queries and 72 writes a second. One node's reads and writes stalled for 12 s, or `strace` failed every `pread` of the segments that it then had.
Each was done three times with ample memory, and three times with a budget of about 750 bytes a document. In all twelve every query was complete and in time, the driver's checks found nothing wrong, and the node stayed up.
Up to 18 writes of a run were late, and one failed. Batches of direct reads were not failed, and no higher rate was tried.

## A limit with no room

Later the kernel killed one of three small nodes whose limit left 66 MB beside the JVM's planned share, while 79 MB were pinned. The pool kept 32 MB of blocks beyond that whatever its budget.
It now keeps 8, and the margin is 96 MB in place of 64. One repeat of that script lost no node. It sets its limit from what the processes take, so the limit was not the same.

Segment format 6 is larger by about 400 bytes a document, which [moves the whole curve](runs/store.md#memory).

## What takes the bytes, and what the misses

We recorded every `check` of one node of 400,000 documents in two large segments, over about 61,000 *unique* queries. A model then kept the most popular blocks of the first three quarters, and replayed the last.
A read is one check that finds any block absent. The trace and the model were not kept.

| part | bytes a document | reads for a query, with 420 bytes | with 900 |
| --- | --- | --- | --- |
| pinned | 155 | | |
| rows, which any query needs 26 times | 117 | none | none |
| flat lists | 357 | 8.2 | 0.4 |
| bitmaps and tiers | 156 | 1.7 | hardly any |
| positions | 372 | 5.9 | 2.1 |
| pairs | 233 | hardly any | 0.3 |

| reads for a query, by the unit that is kept | 420 bytes | 680 | 900 | 1,300 |
| --- | --- | --- | --- | --- |
| **16 KB** | 16.3 | 6.9 | 2.8 | 0.2 |
| 4 KB | 25.3 | 7.1 | 2.9 | 0.3 |
| 4 KB, preferring short ranges | 14.5 | 6.4 | 2.9 | 0.3 |
| 512 bytes, likewise | 19.6 | 7.8 | 3.1 | 1.0 |

**Smaller blocks were our first guess, and gain next to nothing.** A list is needed whole, a term's positions are all about as popular, and small units take longer to learn. Pairs fall out by themselves and cost few reads, so there is little to gain by doing without them.

**The roofline.** This virtual disk served 21,000 to 28,000 reads a second to three nodes, and the cluster's goodput with no cap is 9,200. So 80% allows 3 to 4 reads for a query, and 30% allows 8 to 10.
A cap of 1,000 bytes leaves the pool 850 to 880, which is on the first line with nothing left for merges. One of 500 leaves 410, which is past the second. Those two need a smaller index or a faster disk.
In C on a busy machine, a lone read cost 43 µs of processor time and one among 32 cost 7, and 64 KB cost little more than 4.

## What was changed

| change | how we knew | gain by itself |
| --- | --- | --- |
| A term's list and tiers are one read, and those of all segments one batch. | A batch had only the first block of each list of one segment. | One index of a million documents in 420 bytes, at 1,000 searches a second: from 12.6 misses to 10.1, though a batch used to count blocks. Lone reads fell from 5.9 to 2.5. No less CPU, and no change at 900 bytes. |
| A lease keeps unfavoured blocks by name, and only favoured ones by its generation. | Searches were declined, and that benchmark once failed for want of room. One slow search kept all that any other read, at 300 MB a second. | The same index: 105 of 30,000 searches were declined before, and none after. p99 fell from 27-121 ms to 15-29. |
| Time at the disk is not reported as work, and does not get a search split. A verification gives way to misses, and dense positions are read together. | At 500 bytes the cluster had 68 misses for a query, where one index had 10. Its searches looked dear, so that askers would cut them up, and each piece reads its lists whole. We did not count the cuts. | Measured only together: 17 misses, and goodput from 414 to 1,439 on a slower machine. |
| Free a turn's blocks in one `process_madvise` (`4c7aeba4`). | Interrupting other cores was a tenth of a search's profile. | 1.03, 1.01 and 0.94 of the CPU on three cores, so it was removed. |

[The store's record](runs/store.md#memory) has the clusters' figures. At 1,000 bytes rates up to 6,650 passed for 3 s, and 5,600 could not be held for 8. We suspect merges, whose results start cold on all three replicas at once.

## Ways past the budget

These were found by reading, and none was seen to kill a node.

- A merge took its whole scratch after waiting 200 ms at most, and the budget counted it as resident meanwhile. It now takes 4 MB at a time, and waits as long as each needs.
- Several rewrites could each be promised three quarters of the room. They now take turns.
- A closed segment gave up its room before its memory.

The C library also kept 29 MB that had been freed, which is now given back every 10 s.

## Huge pages

Of a process's 3.74 GB of anonymous memory, 3.61 were in huge pages, with a heap of 2 GB and an index of 1.5. Without them a search of a million documents took 1.13, 1.14 and 1.13 times the CPU, side by side on busy cores. The rounds before those gave 0.99 to 1.26.
