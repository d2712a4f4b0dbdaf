# Searching memory that the node owns

## The problem

Segments were mapped. A mapped page can leave memory and come back changed, so a search noted every block of 16 KB that it touched and summed them all before it answered.
That made ranking 2.3 to 2.9 times dearer, and goodput on an unseen workload fell from 23,900 to 10,500. The ranking benchmark hid it, since it ran on threads that noted nothing.
It did not even close the hole: a page could be wrong at its use and right at its check. And a page that the disk [withheld](stalled-mapped-reads.md) paused the whole node, while one that it failed to deliver could end it.

## What a load may cost

A prototype gave each variant its own JVM. The figures are the CPU of a search over that with plain mapped loads, as medians of three runs.

| | 60,000 documents | 500,000 | 2.1 million |
| --- | --- | --- | --- |
| Note and sum, as `6880e6d3` did | 2.32 | 2.73 | 2.64 |
| Note, but do not sum | 1.40 | 1.54 | 1.57 |
| Own memory, with a test of residency in each load | 1.23 | 1.24 | 1.33 |
| Own memory in small pages, no test | 1.03 | 1.08 | 0.96 |
| **Own memory in huge pages, no test** | 1.03 | 1.05 | 0.95 |

So each section keeps one range of anonymous addresses, loads test nothing, and `Section.check`, which readers already called for each range, brings blocks in.

## The decisions

| question | chosen | not chosen |
| --- | --- | --- |
| Where does a read land? | In a buffer of the thread, and is copied once it has passed. Owned memory then never has an unverified byte, no lock waits for a disk, and a section need not be aligned in its file. | Straight in its place, as the prototype did. It held the lock of a whole MB while it waited. |
| When may a block be freed? | The hand clears its bit, and frees it once every lease from before then has ended. A search pays two atomic additions. | A count on each block, which every `check` would have to write. |
| How does a merge read? | From a copy of its own, which it trims as it goes. It needs no lease, heats no block, and verifies what it reads, so the second verification of its sources went. It costs a second copy of the pinned parts. | Under a lease. The prototype's long readers took a budget of 25% to 49%. |
| Rows and sources? | Rows are pooled, since each hit needs one. A source is read by one call through the page cache. | Sources in the pool: a miss would read twenty documents for one. |
| A search that misses? | It waits on its thread, and a spare thread takes its place. After 32 have waited for 20 ms, further ones are declined. | Throwing it away and starting again after the read: once for each miss. |

## What each part gains

One node with 300,000 standard documents, whose index and rows take 340 MB, on one thread of a busy machine. One run each of 8,000 queries.

| budget | variant | blocks read for a query | µs of CPU for a ranking |
| --- | --- | --- | --- |
| ample | | 0 | 157 |
| 130 MB | a plain clock | 5.8 | 442 |
| 130 MB | **a block outlasts up to 4 idle rounds, as it has earned** | 4.5 | 401 |
| 130 MB | up to 16, and remembered after eviction | 4.5 | 403 |
| 130 MB | 4, without batches | 4.5 | 400 |
| 60 MB | **with batches** | 17.0 | 776 |
| 60 MB | without | 17.0 | 1,140 |

So batches gain nothing while misses come singly, and a third once they do not. A miss costs 36 to 55 µs here, with its eviction.
[The store's record](runs/store.md#memory) and [the last section](#whole-clusters) have the figures of whole clusters.

## Loads from unchecked blocks

In the prototype one search in 30 to 100 loaded from a block that it had not checked. Reading the loads showed three kinds, none of which used the bytes: the prefetch of positions, a word or vector that runs past the end of its list,
and the bits just before a block of positions. The first now tests the block's bit, and a check covers the other two. With assertions on, every load tests that its block is present.
`RankingTest` evicts everything between rounds, and the engine's tests run on a pool that evicts all the time and leaves rubbish behind. They found no other kind.

## What we got wrong

- **A margin as a share is no margin on a small node.** With an eighth of the spare memory left over, which was 48 MB, a node under a container's limit died in each of three runs. We took that for the kernel's kill, without seeing its log.
  The pool's own slack was 64 MB, and pins and merges did not wait for room. The page cache used to absorb all that, and the compiler's arenas too. The margin is now at least 128 MB.
  **That was not the whole cause:** a node died in the next run too, as the limit was lowered. The budget is read once a second, and not at all during a preload, and room that has been reserved is not yet resident. Look there first.
- **A lease that is stuck in a read is a long reader too.** A tester, a model, hung one read for good. Nothing used since could be evicted, so the pool refused every miss, those of writes included. A lease now counts as paused during a read.
- **A merge's copies are as good as pinned.** They were counted as evictable, though the hand never passes them. Under a tight limit just after a load, searches then all but stopped. They now count as pinned, and a merge takes on only what has room.
- **The target of 80% of goodput at 1,000 bytes a document is still missed.** We had reckoned with an index of 963 bytes. With its rows, dead documents and the sources of merges it takes 1,300 to 1,440, and the pool gets about 840 of the 1,000.
  The virtual disk also seemed to end near 22,000 blocks a second. Smaller blocks for positions, and winning back dead documents sooner while memory is short, are the next things to try.
- Failing every `pread` of a node ends it, since the JVM reads its own classes that way. A test of read errors must name the data files.

## Limits

[A later entry](index-larger-than-memory.md) replaces the clock, the merges' copies and the margin, and bounds the pinned parts.
A search that needs more blocks than the whole pool has is declined by every replica. A bit that flips in memory can spoil answers until the scrubber's round reaches it.

## Whole clusters

**The driver [gave these searches ten seconds](bugs/the-driver-gave-every-search-ten-seconds.md),** so the clusters shed almost nothing.

`f9b1651` searched mapped files, and trusted a block once it had passed. `63d50fd7` searches only [memory that it has filled and verified](../docs/internals/storage.md#memory).
They ran by turns, three times each, on one quiet 32-core machine, with 6 nodes, 1,000 shards, 300,000 standard documents and the *unique* mix. The table has medians and ranges.

| | `f9b1651` | `63d50fd7` |
| --- | --- | --- |
| Goodput, held for 10 s | 22,793 (all three) | 22,166 (21,916 to 22,536) |
| At 5,000 a second: servers' CPU for a query | 1.66 ms (1.59 to 1.67) | 1.70 ms (1.68 to 1.73) |

A load of a million documents on the same cluster ran at 52,900 a second (46,600 to 57,000) with `9de7ed18`, and at 49,000 (48,600 to 55,800) with `6880e6d3`.

```sh
bin/quillstone cluster up --dir D --nodes 6 --shards 1000 --heap 4g
bin/quillstone bench load --dir D --docs 300000
bin/quillstone bench run --dir D --rate 4000 --warm-up 24s --duration 1s --audit 0
bin/quillstone bench run --dir D --rate 5000 --warm-up 2s --duration 12s --audit 0
bin/quillstone bench goodput --dir D --from 12000 --warm-up 3s --duration 3s --hold 10s --max-holds 3 --precision 4 --budget 55s --audit 0
perf/scripts/load-speed --docs 1000000
```

With faults the later code costs more. These runs took turns too, on a million documents and the *busy* mix. No answer was wrong.

| | `f9b1651` | `da8f02bc` |
| --- | --- | --- |
| At 10,000 a second: servers' CPU for a query | 1.46 ms (1.42 to 1.51) | 1.49 ms (1.48 to 1.50) |
| At 8,000 with slow shards and pauses: CPU | 2.11 ms (2.09 to 2.14) | 2.34 ms (2.26 to 2.35) |
| the same: p99 | 37 ms (36 to 39) | 110 ms (71 to 132) |
| the same: good answers | 100% in all three | 99.996% (99.969 to 100) |
| the same: p99 of writes | 198 ms (39 to 279) | 136 ms (113 to 204) |

```sh
bin/quillstone cluster up --dir D --nodes 6 --shards 1000 --heap 4g --faults
bin/quillstone bench load --dir D --docs 1000000 --batch 2000
bin/quillstone bench run --dir D --mix busy --rate 5000 --warm-up 15s --duration 15s --audit 0
bin/quillstone bench run --dir D --mix busy --rate 10000 --warm-up 15s --duration 20s --audit 10
bin/quillstone bench run --dir D --mix busy --rate 8000 --warm-up 5s --duration 25s --audit 0 --fault slow-shards,pauses
```
