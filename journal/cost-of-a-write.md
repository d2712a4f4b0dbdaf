# What a single write costs

Goodput is the rate at which queries just survive a burst of writes, and nobody had accounted for a write.
**The machine was shared** with seven other benchmarks throughout, so a cache miss cost about 300 ns and equal runs differ by a fifth. Counts of context switches are steadier than times.

## The account

Three nodes on four cores, with 200,000 standard documents, 1,000 writes and 50 queries a second, at `509da8f`. That is the rate of one coordinator and group in a cluster of six at its goodput.
These are µs for one write on all nodes, from the kernel's counts for each thread. The probes that follow one write in ten are included.

| threads | µs | context switches | roofline, µs | what the roofline allows for |
| --- | --- | --- | --- | --- |
| replicas' loops | 345 | 8.0 | 20 | Six messages for a batch of eight, and two pulls of its id |
| sockets | 328 | 7.9 | 40 | 15 messages of 20 µs for that batch |
| applying puts and removals | 302 | 2.2 | 40 | In three copies: 3 µs to parse and cut 1.6 KB, and 500 overlapped misses at 20 ns |
| the log | 259 | 7.4 | 35 | One fsync of 130 µs for twelve writes |
| HTTP | 216 | 2.1 | 40 | A read, a write and a parse |
| the coordinator's loop | 161 | 4.3 | 10 | |
| looking ids up | 100 | 2.1 | 10 | Ten filters and one row, three times |
| flushes, commits and merges | 373 | 0.8 | 120 | Four rewrites of 270 positions, at 12 µs each, in three copies |
| controllers, for marks and reports | 100 | 1.7 | 0 | |
| all of these | 2,180 | 36 | 315 | |

A quiet machine of 32 cores gave about 1,450 µs, with a larger share for merges. We had expected the index to be the cost. **It was the batch of one:** a beat of 4 ms held one write, an idle coordinator skipped the beat, and each message had an fsync and a wake-up of its own.

## Changes

| change | gain by itself | how it was measured |
| --- | --- | --- |
| While searches come, coordinators send every 8 ms and logs sync every 4 (`c62c6d6`) | 1,343, 1,531 and 1,603 µs became 1,132, 1,146 and 1,060, and 27 switches 15. The median rose by about 5 ms. | Turned off and on in one running cluster, at 1,000 writes and 250 queries a second. The sum is of all threads from HTTP to the index, and includes their part in the queries. |
| Find an id through the index's table, and confirm it by its row (`6399453`) | The survey's look-up took 25 µs in place of 39, and a put's two others 19 in place of 38. | Profiles of two runs |
| The buffer's lists in shared pages (`6399453`), which fill whole regions of the collector (`8685bb8`) | Young pauses of 12.9 ms, from 17.6. With small pages and 4,096 documents they were 22.4. **Puts are no faster.** | One index and one collecting thread, with a pause every 3,600 puts |
| Flush by inverting rows in the new order (`0d3235d`) | [A third of a flush](load-speed.md#inverting-in-the-new-order) | |
| A buffer of 4,096 documents (`54ad426`) | [A fifth of flushes and merges](segment-sizes.md#what-searches-pay-for-segments) | |
| A longer grace for a replica whose replies beat its marks (`9787dc7`) | Not timed. See below. | |

With these, and loops that serve their own sockets, the same run took 1,380 µs a write in place of 2,607, with 20 switches in place of 40. Both include some 450 µs of queries, and the second met a quieter machine.
Beats fall on multiples of the clock, so the coordinators of one machine share them. On separate machines the log's beat still bounds the fsyncs.

The first beat began its wait when the loop woke. The simulation found calls answered after their deadline, when the coordinator had been paused or the timeout was short. The wait now counts from the call, and a hurried call has none.

## Marks in vain

In saturated runs 80 to 95% of marks were overtaken by the third replica's reply, half of them within 5 to 9 ms. Each cost the controllers 7 to 9 ms of processor time, and kept that replica from searches until it had pulled, just when the machine was full.
The grace was [cut to 6 ms](write-latency.md) for the sake of a node that is steadily slow. So that node still gets a short one, of 10 ms with the log's beat, and is known by a mark that beat its reply. Others get 25 ms.

## What failed, or was not built

| option | result |
| --- | --- |
| Fewer misses for each posting, and no branch on a word's first occurrence | We expected half. Adding a document took 25 to 32 µs with cold caches, against 25 to 27. Two fifths of it is the loops that only load lines, and the pages take 60% more heap. They stay for the pauses. |
| A log in a file that is zeroed beforehand, with or without `O_DIRECT` | An fsync took 130 to 140 µs of processor time and 2.4 switches, against 200 to 230 and 3.8. `fallocate` gave 180. With the beat that is 25 µs a write, for a log whose length no longer tells its end. Not built. |
| Look ids up on the replica's loop | It would save two wake-ups a batch, but a page that is not in memory would stop the proofs of searches. Not built. |
| Chain each term's occurrences, and build its list at the first search | A put would lose two of its three misses a term. But nearly every common term is searched in a buffer's life, and a search would take those misses one by one. Not built. |
| Decode whole blocks of positions in a merge | 40.1 and 40.0 µs a document against 40.9 and 40.3 in small merges, and 35.9 and 35.7 against 35.9 and 38.4 in large ones. Dropped. |

## Latency at goodput

In a saturated run the driver reported a median of 92 ms and a p99 of 430, while from a coordinator's acceptance to its answer they were 14 and 48 to 78. The rest was before and after: in the HTTP loops, and in a driver that shares the cores at a lower priority than those.
Inside, the p99 of each stage was under 12 ms: the beat, the survey, the log's beat, the fsync and the index. The tail was collections of 20 to 30 ms, and single fsyncs of up to 130 ms on the shared disk.
Four shared cores cannot show whether the target of 50 ms holds at goodput. On a quiet machine, before the HTTP loops had their priority, p99 was 29 ms in place of 57 at 9,000 queries a second on 32 cores, and still 117 to 122 at the goodput of 12 cores.

Threads for writes alone would add little to that priority. Admission that counts late writes as overload would meet the target by giving up goodput, and was not built.

## What is left

Merges, at 30 µs for each of a document's three rewrites, are now the largest part, and their profile is flat. Then come the put's cache misses, and the 15 messages of a batch.
