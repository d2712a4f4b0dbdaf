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

Segment format 6 is larger by about 400 bytes a document, which [moves the whole curve](../docs/performance-store.md#memory).
