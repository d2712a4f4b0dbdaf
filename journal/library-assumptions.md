# What we assume of libraries and of the heap, and what was wrong

The simulation runs the cores on a map and a fake disk. It cannot see what Lucene, Ratis, Netty or the
heap really do. So the shells were read against those libraries, and then real nodes were given the
heaviest requests that the documented limits allowed.

Ratis 3.3.0 and the JDK's Java classes were read as source. The sources of Lucene 10.6.0 and Netty
4.2.21 could not be had, so the rows for those come from their bytecode, from the source of other
versions, or from a test against the real library. The rows on Linux come from its source, of several
versions. [ratis.md](ratis.md) has more on Ratis.

## Libraries

| we assumed | found | outcome |
| --- | --- | --- |
| Lucene's `IOUtils.fsync` reports a failed fsync of a folder. | It catches the exception and returns, unless assertions are on, as they are in tests. A write could be acknowledged from a log segment whose name was not durable. | Every fsync of a folder now goes through `DurableFiles.syncFolder`. No test: we cannot make that fsync fail. |
| Ratis's `AtomicFileOutputStream` leaves the old file or a whole new one. | `close` renames the file even after a failed write. A full disk would leave the newest snapshot cut short, and the next start would set the whole log aside. Controllers take snapshots at about the same entry. | Snapshots and the claim use `DurableFiles.replace`. Found by reading, and not reproduced. |
| So does Ratis's file of the term and vote. | It is written the same way. With three full disks and an election, real nodes left it empty, on one controller in one run and on all three in another. The next start set that controller's log aside. After the failed write Ratis also goes on in the new term, and never stores it. | `VoteFile` keeps our own copy before any answer, and puts it back at each start. With all three files empty the cluster then came back whole. |
| Reading Ratis's term and vote at every append is cheap, and gives only what was stored. | True: it keeps the last value that it wrote without an error. It stores a vote before it grants it or asks for others. | |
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

## Mapped files

| we assumed | found | outcome |
| --- | --- | --- |
| A segment that was verified when it was opened reads the same later. | A page can leave memory and come back changed with no error, from a bad disk or after a failed write-back. A slot of zeros in the table of ids means "absent". With a segment zeroed under an open store, **a takedown succeeded and masked nothing**. The scrubber would have found that, up to a round later. | `CheckedRange`, [below](#checking-rows-at-every-read). |
| A page that cannot be read fails the call that touched it. | The JVM turns the signal into an `InternalError`, and may throw it a little after the read. With files cut to nothing under a warmed-up store, 18,000 of 18,000 lookups and takedowns failed, and none gave a wrong result. | A test keeps one such takedown. The shard is then given up. |
| An fsync on a newly opened handle reports a write-back that failed before. | True from Linux 4.17, for the first to ask. Only the commit syncs a segment, and it never asks twice. | |
| Unmapping cannot crash a reader. | True: closing a shared arena stops at every thread, and a late reader gets an exception. `READONCE` maps for one thread only, and saved rows are read and packed on one. | |
| Saved rows that are torn, stale or another cluster's cost only time. | True. The file is verified whole, and a row counts only if the store holds that very version. Saved postings lack dead documents, so a term may look rarer than when its neighbours were signed. A search then only filters less. No hash that differs between processes is stored. | |
| Erasure reaches saved rows. | True. Every pass rewrites or deletes each file that has a dead document, of whatever shard, and then syncs the folder. | |
| Memory from an arena counts against the JVM's limit on direct memory. | Only an automatic arena's does, and the large blocks come straight from `mmap`. | The postings keep their own budget. |

### Checking rows at every read

| option | outcome |
| --- | --- |
| Leave it to the scrubber | A taken-down document could be served for a round: two minutes at a million documents, and days at terabytes. |
| A checksum in each row and slot | Not built. It takes no heap, but changes the format, and each of the table's five sections would need a scheme of its own. |
| Sum each 256 bytes of the table when it is opened, and check the block at each read | Chosen. It takes a 64th of the table's size in heap, about 2 bytes a row. |

CPU time on a table of a million rows, the last of four rounds on a busy machine:

| ns a row | unchecked | checked |
| --- | --- | --- |
| opening | 0 | 9 |
| finding a random id, and reading its row | 906 | 1,143 |
| finding that an id is absent | 160 | 276 |
| reading rows in order | 66 | 146 |

## Linux

| we assumed | found | outcome |
| --- | --- | --- |
| `TCP_INFO` says how long a request lay in the socket. | True, to a tick. We allow for 4 ms, so a kernel at 100 Hz can take 6 ms more off a search's time. | Now tested on a real socket. |
| Asking cannot fail. | Netty throws if the call is refused, and that closed the connection of every request. | The wait then counts as 0. |
| Every Linux node runs on epoll. | Netty's native library is shipped for x86-64 only. Other machines use NIO, and don't count the wait. | Not changed: we had no such machine to test on. |
| Netty's accept loop goes by the channel's receive allocator. | True. | Now tested: 100 waiting connections are accepted in one round. |
| Setting priorities and turns needs no privilege. | Only lowering needs none, and a new thread starts with its parent's niceness. Without `CAP_SYS_NICE`, three nodes under load had one thread lower than meant, an eraser's. No loop, socket or log thread was. | |
| A refused `setpriority` or `sched_setattr` does no harm. | True of an error, which is ignored. The second is called only on x86-64 and AArch64, whose numbers we know. A seccomp filter that kills for these calls would stop the node. | |
| A deleted log segment that is still open is gone for good. | Its name is, once the folder is synced. Its room is freed by the close, which is queued ahead of any later measurement. | |
| The free room that the JDK reports is what we may write. | It is `statvfs`'s room for unprivileged users. It knows nothing of a user's quota or of running out of inodes. | Those are full disks with no reserve. |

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

- Lucene's part of a segment, and the ranks that break ties for `search_after`, are not checked at each
  read. Silent damage there can spoil searches until the scrubber comes by. Masks are on the heap, so it
  cannot show a document that was taken down.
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
