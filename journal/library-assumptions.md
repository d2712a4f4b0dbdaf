# What we assume of libraries and of the heap, and what was wrong

The simulation runs the cores on a map and a fake disk. It cannot see what Lucene, Ratis, Netty or the
heap really do. So the shells were read against those libraries, and then real nodes were given the
heaviest requests that the documented limits allowed.

Ratis 3.3.0 was read as source. The sources of Lucene 10.6.0 and Netty 4.2.21 could not be had, so
the rows for those come from their bytecode, or from another version of `FSDirectory`, and are few.
The JDK was read as source. [ratis.md](ratis.md) has more on Ratis.

## Libraries

| we assumed | found | outcome |
| --- | --- | --- |
| Lucene's `IOUtils.fsync` reports a failed fsync of a folder. | It catches the exception and returns, unless assertions are on, as they are in tests. A write could be acknowledged from a log segment whose name was not durable. | Every fsync of a folder now goes through `DurableFiles.syncFolder`. No test: we cannot make that fsync fail. |
| Ratis's `AtomicFileOutputStream` leaves the old file or a whole new one. | `close` renames the file even after a failed write. A full disk would leave the newest snapshot cut short, and the next start would set the whole log aside. Controllers take snapshots at about the same entry. | Snapshots and the claim use `DurableFiles.replace`. Found by reading, and not reproduced. |
| So does Ratis's file of the term and vote. | It is written the same way. With three full disks and an election, real nodes left it empty, on one controller in one run and on all three in another. The next start set that controller's log aside. After the failed write Ratis also goes on in the new term, and never stores it. | `VoteFile` keeps our own copy before any answer, and puts it back at each start. With all three files empty the cluster then came back whole. |
| A snapshot's digest file is harmless. | It is written the same way, and one that cannot be parsed hides every snapshot. | We write it ourselves, before the snapshot. Not reproduced. |
| If the disk takes a probe after Ratis failed to start, its files are at fault. | A lack of room or of file handles may be over by then. | Those failures set nothing aside. They are told by their English messages. Not tested. |
| Ratis's file of the configuration may be cut short too. | True, and it then goes by the set of controllers that we give it. | |
| Ratis ignores a failed flush when it closes a segment. | True, but it has flushed before: it does so whenever the next task is not a write. | |
| A segment that Ratis cuts is not synced. | True. Its new name gives its last entry, and the reader skips the rest. | |
| A failure of Lucene's `sync` is a failed fsync. | It opens the file first. A node out of file handles gave up the shard, and then deleted it. All three replicas could have done so together. | Only a failed fsync or a missing file loses the shard. |
| Lucene's `rename` is atomic, and its `deleteFile` deletes. | The first is true. The second hides a failure and tries again later. | `IndexFolder` already deletes by itself, which erasure needs. |
| The JDK writes an array of any size in place. | It copies through a native buffer of that size, which the thread keeps. Lucene's own output writes in pieces, and ours replaced it. | Pieces of 64 KiB. |
| A power cut keeps a prefix of an append. | Nothing promises it. The length may be durable, and the blocks zeros. | See [damaged-logs.md](damaged-logs.md). |
| No thread is interrupted while it uses a file. | True of ours, but for the controllers' calls as the node stops. | |
| Ratis calls the state machine's `flush` before each fsync of its log, and counts nothing flushed if that fails. | True, in `SegmentedRaftLogWorker`. | |
| Ratis tells us when its log has failed. | True for a failed entry or segment. Any other exception closes the division, which `Session.hasFailed` also sees. | |
| Ratis never exits the process. | Nothing in `ratis-server` calls `ExitUtils`. | |
| A Netty timer that is cancelled after it fell due does not run. | True: `ScheduledFutureTask.run` checks first. | |
| A busy loop still runs its timers. | True: `takeTask` moves the due ones to the queue each time. | |
| A loop never drops a task. | True, because its queue has no bound. | Senders bound what they ask for. |
| Text is the same on both ends of a link. | `String.getBytes` makes `?` of half a surrogate pair, and a node's message to itself is not encoded. One term query found `"?"` through two coordinators, and another document through the third. | It gets a 400. |

## The heap

Every limit had been chosen alone. Three nodes with 2 GB heaps, on a busy machine:

| request, within the limits of the time | what happened | now |
| --- | --- | --- |
| Two documents of 5.5 million different words | All three nodes stopped, **and the restart failed in the replay**. | 400 past 500,000 different words, or 12 million in all. Only a text of over 500,000 characters is analyzed to find out: 0.3 to 0.5 s to refuse that one. |
| One search for 80 documents of 31 MB | All three stopped. The limit of 100 MiB was checked after the fetch. | It is counted during the fetch: 400 in 0.13 s. |
| One `_mget` of those | One stopped. A replica unpacked 32 bodies before it looked at their size. | The store stops at enough bytes. |
| 12 clients putting documents of 22 MB | All three stopped. Each could analyze four at once. | Pieces over 1 MiB take one thread. All 24 puts succeed. |
| 41 million different terms in 24,036 documents, then a restart | Packing was bounded by tokens, not by terms. With a first, looser bound the restart still failed. | 12 different terms for each document of a full segment. With that and the row above, it restarts. |
| One `_msearch` of 256 searches, each with 16 aggregations of 65,000 buckets | The coordinator stopped. | Large searches share an allowance. Those left out are partial. |

`HeavyRequestsTest` repeats the first three and the last, on heaps of 512 MB.

Wrong guesses:

- We first allowed 24 terms for each document. The load then passed, but not the restart, where four
  loaders, two packers and the replay all run together.
- We blamed the `_msearch` on the coordinator's merged buckets, and bounded those. It still stopped.
  A class histogram showed 1.2 GB of `int[]`: the data role's counters, one array for each segment
  and aggregation, held by hundreds of searches that were taking turns.

One limit on all buckets of a search, as OpenSearch has, was not built. It would refuse searches that
work today, and 256 searches at the limit would still not fit.

## The store

By reading, we followed snapshots against folds, merges, drops, imports and erasure, the lifetimes of
mapped and native memory, and the sizes of offsets at two million rows. Two things were wrong.

- An import whose manifest could not be written failed, but stayed visible. Recovery would then
  compare the shard, find nothing to fetch, and record its cursors. After a restart the replica would
  have vouched for an empty shard. The shard is now given up instead.
- Derived postings that had been closed after a failure still took new shards, and never packed them.

A full disk has [its own page](full-disks.md).

## Still open

- A process that is killed between a failed fsync and its cutting back of the log may read that frame
  from the page cache at its next start, though it is not on the disk. That is a damaged log later on.
- A log that gives a read error stops its node at each start, until the operator empties the folder.
- The allowances are estimates, and each role has its own. The heaviest puts above still cause full
  collections on a heap of 2 GB.
- Buckets and sort values are counted by number, not by length, and a keyword may have 32 KB.
- A start estimates different terms from each segment's average, so a segment that is prose but for
  one long run of checksums can still take more heap than planned.
- A node at 24 segments a shard passes Linux's default of 65,530 memory maps at about 2,700 replicas
  (calculated).
- `ApiKeys` and `ClusterFile` each read a versioned JSON file in the same few lines.
