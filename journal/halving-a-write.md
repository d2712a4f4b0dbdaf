# Trying to halve what a write costs a replica

Flushes and merges had been measured at 16% of a cluster's processor time, and indexing at 4%. The aim was half of that. **It was missed**, and this is why.

## The account

`perf/scripts/write-cost` at `5949a9d2`: six nodes on 32 quiet cores, a million documents, 11,000 queries and 2,640 writes a second. These are µs for one write at one replica, in two runs.

| | measured | roofline | what the roofline allows for |
| --- | --- | --- | --- |
| the log | 32, 35 | 25 | An fsync of 130 µs every 4 ms, for five writes |
| looking ids up | 19, 22 | 5 | A dozen filters, a row, and a fifth of a wake-up |
| analysis, the buffer and the snapshot | 74, 84 | 20 | 6 µs to parse and cut, 500 overlapped misses, and two fifths of a wake-up |
| flushes and checkpoints | 32, 36 | 12 | One writing of 270 positions and a source |
| merges | 123, 116 | 31 | 2.6 more |
| these | 280, 293 | 93 | |
| all threads, queries included | 2,240, 2,450 | | |

So they are an eighth of the whole, and halving them would be worth 6%. A profile of a merge is flat: no method has a twelfth of it.

## Fewer merges do not pay

A node of six has 2.8 searches for each write. By [the costs of segments](segment-sizes.md#what-searches-pay-for-segments), with 35 µs to merge a document:

| segments in a merge | merges, µs a write | what searches pay for the segments | both |
| --- | --- | --- | --- |
| 2 | 196 | 267 | 463 |
| **4** | 98 | 358 | 456 |
| 11 | 56 | 497 | 553 |

A trial of ten against four was spoiled by the fault below, so this is the model's word alone. The young table would break the tie, but it costs such a node more than it saves.
Where there is one, the searches that it answers now earn no merges, and a survey counts for an eighth of a ranking. Neither was timed by itself.

## The minute after a load

A load left each node about 25 segments. The end was noticed after 2 to 4 s, and one thread at the lowest priority then had 15 s of work. Queries that began 10 s after the load starved it,
the files were still there 25 s later, and 37 and 52% of 11,000 queries a second were answered. Now the end is noticed in under a second, and four threads each merge a quarter. That costs one more merge of every document.

**A wrong first rule** split any merge of nine segments or more. With ten segments to a merge, each one took in the last one's parts, split them again, and doubled the cost of merging. Only segments of a size are split now.

## A load

One node of three, in a load of 400,000 documents on three busy cores, once each. These are µs a document:

| | flushes | indexing | compiling | the replica's loop | the coordinator's loop | all |
| --- | --- | --- | --- | --- | --- | --- |
| `f9b1651` | 31 | 29 | 25 | 9.5 | 3.6 | 131 |
| `26430841` | 32 | 30 | 30 | 15.2 | 5.0 | 150 |

We had blamed owned memory, which reads each new segment back twice. That is 3% of a flush. The loss is in the loops, and its largest part, 2.6 µs, is the ballot that each put with an external version now takes.

| change | by itself, in two runs each of one node alone |
| --- | --- |
| **Look terms up in a snapshot, before the buffer's lock** | The part that one thread at a time can do fell from 13.0 µs a document to 6.4. The sum rose by 1.5. |
| Overlap the misses in all segments' id filters | 3.1 and 2.9 µs against 2.6 and 3.1. Dropped. |

## A one-core leaf

With 50,000 documents, 60 writes and 5,000 searches a second on a busy machine, one profile gave the log 1.7% of the core, puts 1.3, look-ups 0.5, merges 0.6, flushes and commits 0.3, and the scrubber 0.3.
Each write there has an fsync and three wake-ups of its own, and finds the caches cold. Only a beat of tens of milliseconds would share those, so nothing was changed for it.

## What came of it

On 32 quiet cores, with segment format 6, a write took 284 and 256 µs, and three loads ran at 45,500, 54,100 and 56,100 a second against `f9b1651`'s 49,900, 56,400 and 60,200.

**We were wrong that segments alone caused the refusals after a load.** A new cluster's first node now had 5 files 10 s after it, in place of 26, and still only 55% of queries were good. Its code was cold.
A cluster that had served before got 74%, mostly by late answers. That cause was not found: the driver was new too, and the second merge was running.
