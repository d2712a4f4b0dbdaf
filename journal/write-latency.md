# Where a write's time went

With one node failing, write p99 should stay under 50 ms. On twelve machines it was 38 to 70 ms (`91bed8c`). We suspected the marks.
But rows with no fault were as slow, at 48 to 114 ms, and query p99 rose and fell with them. Most of the tail was therefore stalls of whole nodes, and only some of it the protocol.

| cause | how it showed | change |
| --- | --- | --- |
| Collections that class loading and compiling set off, and survivors copied again and again | Pauses of 20 to 70 ms on one core | Neither sets one off, and survivors are promoted early (`2330c91`) |
| A waking loop waited out the compiler's or a fold's turn, at each hop | 1.2% of the time in stalls above 2 ms, and 0.2% afterwards | Short turns for short-lived work (`93184f8`) |
| The log's thread deleted old segments, and writes queued behind the freeing of their pages | The longest writes took 40 to 50 ms, far above the longest fsyncs | Another thread frees them (`b4fd95a`) |
| Waiting for the third replica | Up to 15 ms in the slowest 2% of writes | A grace of 6 ms in place of 12 (`6513375`) |
| A mark waited behind its coordinator's previous command | Marks took 19 to 27 ms with a node stopped | Three commands in flight (`6513375`) |
| Each collection during a merge or a start copied the segment's rows | In a start, the collector took 0.9 to 2.8 s of processor time, and at most 1.7 s afterwards. Five noisy runs each. | Rows are gathered off the heap (`c059d76`) |

The grace is the one trade. A shorter one marks more replicas that were merely slow, and each mark costs a commit at the controllers. We have no count of how many more.

## Result

At half of goodput on one machine, [write p99 is under 50 ms with each fault](availability-of-the-first-index.md#one-node-failing), and 7 to 10 ms above query p99
unless the controllers change leader. A data node's fault no longer shows in it: the slowest rows are the first after the bulk load, whatever their fault.

That does not measure the gain. The figures before are from separate machines 2 ms apart, those after from one machine, and the changes were not timed one by one.

# At goodput

On the wide workload, write p99 at goodput was 67 to 157 ms against a target of 50, and in one run late writes cut goodput from 8,000 to 1,835.
We timed every stage of a write, and every safepoint, in a build that was not kept. "Large" below is six nodes on a virtual machine of 32 cores, with 0.7 or 1 million documents. "Small" is three nodes and the driver on six cores of a busy one, with 150,000.

## The run that missed at any rate

We repeated its steps on the large cluster: a load, overload, and then lower rates. In some seconds the log's fsync, usually under 3 ms, took 400 to 500 ms. The same steps had syncs of one segment of up to 960 ms and deletions of up to 400.
A merged segment was written to the page cache and synced whole by the next commit, and deleting its sources made the file system discard them whole. The nodes share a disk, so all three replicas stalled together and no mark could help.
The merges that follow a load are the largest, and one such stall that meets a burst is over 1% of a short trial's writes. The original run left no trace, so this is the cause of its repetition, and only probably its own.

| beside a loop of small fsyncs, two runs | its longest, ms |
| --- | --- |
| Nothing | 24, 12 |
| 600 MB written and then synced | 225, 122 |
| The same, synced each 8 MB; each 2 MB | 11, 22; 11, 10 |
| The file deleted | 72, 43 |
| Cut short by 8 MB at a time; by 2 MB | 9, 9; 14, 9 |

`GradualFiles` takes steps of 4 MB. In the 40 later steps on the large cluster no write p99 passed 470 ms even in overload, and in the 24 for which we kept it, the fsync's p99 was 4 to 21 ms.

## What else a write waited for

For 200 ms in every 2 s the writes come at four times their mean rate, so 40% of them meet a burst, and near goodput a burst fills the machine. Frames finish in order, so whatever holds up one put holds up all behind it.

| cause | how it showed | change |
| --- | --- | --- |
| Single puts were indexed by the few threads of low priority that a load may use | Their queue's p99 was 30 to 100 ms on the small cluster, and the loops' 3 to 5 | Threads of their own. A store says whether it is part of a load. |
| A document over 32 KiB counted as a load, and so did what a follower fetched | The same queue, 40 to 170 ms, for one piece in fifty | Neither does. |
| A flush took the index's lock each millisecond, at low priority | Puts of 0.2 ms waited up to 45 ms for that lock | The buffers' fill is read without it. |
| G1 chased its goal of 10 ms with a young generation as small as 40 MB | On the large cluster each node paused four times a second for 15 to 18 ms | A fixed quarter of the heap: one pause in two seconds, of 11 to 30 ms |
| Each replica looked an id up twice, on another thread | Two more hops in every put | The survey's look-up serves for both. |

Even so, the thread that indexes fell behind in a burst, as one of many that were runnable. It now gets a higher priority where the process may give it one, and so do the log and the loops of writes.
On the small cluster at 5,000 queries a second, in turns of 6 s, the p99 of a put's time at its replica was 30 to 51 ms against 36 to 170, and at the client 87 to 194 against 63 to 274. Queries did no worse.
Raising the sockets and the controllers as well gained nothing. Lowering all other threads would need no privilege, but would put the whole node behind any other program.

**The target is still missed at goodput.** Goodput is the rate at which queries only just survive a burst, and a write then waits for a processor at each of some twenty hops, in the HTTP and socket threads that it shares with them too.
On the large cluster, before the changes for long documents, the lock and priorities, write p99 was 81 to 112 ms at 12,000 to 14,000 queries a second, where query p99 was 61 to 69. Two ways are left: HTTP and socket threads for writes alone, and admission that counts late writes as overload, which would trade goodput for them.

## What was tried and dropped

| design | result |
| --- | --- |
| ZGC | No pauses, but 7 to 9% more processor time for the same work, as one node of three. In one run each on the large cluster, it and the old G1 settings met no rate from 8,000 to 14,000 in the minute after a load, and the new settings met 14,000. The host was busiest in the first and quietest in the last. |
| Search threads 5 lower in priority | In overload write p99 fell by about a third, but near goodput it was 90 to 101 ms against 81 to 112, and more queries missed. |
| Five search threads a node in place of eleven, with long turns | 99 to 132 ms against 122 to 228 at 15,000 queries a second, but none of its four steps was met, against three of four. |
| One thread indexes for all that wait, with no handover of the lock (`3127276`) | We took the backlog for a convoy. With 50 writes for 100 queries on the small cluster it gave 101 to 272 ms against 92 to 206 for the lock, and 48 to 123 against 45 to 98 at a lower rate. Indexing needs a quarter of a core in a burst, and one thread among many that are runnable gets less. |

## Under pauses

A write that needs a mark while the controllers' leader is stopped waits for an election. With the leader stopped for 0.9 s ten times in 36 s, which is 25 times the standard share, 2.5% of writes took over 250 ms on three nodes, where every write needs that mark.
Election timeouts of 120 to 200 ms, in place of 200 to 350, made that 0.7%. We expected either to be far below 1% under the standard pauses. But a run of 100 s with the longer ones met four pauses of the leader, and had 0.68% late and a p99 of 205 ms.
The timeouts are now 150 to 250 ms. We went no lower, since no shorter ones have been tried on controllers that a thousand nodes keep busy. The next run had 0.07% late and a p99 of 66 ms, but only one change of leader, so it does not measure the gain.
Both were on the small cluster, with 100,000 documents and 2,500 queries a second.
A node that woke had reached its marks within 71 ms each time.

The grace and the batching have changed since: see [what a single write costs](cost-of-a-write.md).
