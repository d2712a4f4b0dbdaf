# What a bulk load costs

A load ran at 0.96 times OpenSearch's speed, against a target of 1.5. The index alone took 160 µs a copy, so we suspected waiting in the path above it.

## It was the processor

On 32 cores with six nodes, the machine was 75 to 80% busy. These are µs of processor time for a standard document in three copies, from one run of `benchmarks/load-speed` each.
The first machine's cores waited more for their host's, so it overstates the gain: other runs of that code loaded 31,000 a second.

| threads | `85e9080` | with rows and blocks |
| --- | --- | --- |
| analyzing and applying | 349, with compression | 108 |
| looking ids up for surveys and screens | 58 | 10 |
| flushing | 150 | 163, with compression |
| merging | 96 | none until the load had ended |
| compiling, collecting | 68, 66 | 50, 34 |
| HTTP, sockets, loops, log and the rest | 173 | 100 |
| documents a second | 23,500 | 48,800 |

A window four times as large at the coordinator gave 49,800, which is no gain, so it stayed. The disk wrote 0.65 GB a second of the 2.4 that it can.

## Options

| option | outcome |
| --- | --- |
| Analyze and compress once, and send the result to the replicas | Not built. It saves two thirds of about 170 µs, but adds to every message and to a released log format, and lets one node's fault into all three copies. Analysis now costs about 20 µs for all three. |
| **Keep rows of term numbers, and invert them at the flush** | Built. Growing a list for each term was a cache miss for each posting under the buffer's one lock, and left the collector an array for each term. |
| Search those rows by scanning them | Not built. A scan would cost some 4 ms for each term and buffer, so a pasted paragraph would time out. The first search runs the flush's inversion instead. |
| **A hash table of the buffer's ids** | Built. A put looks for its id four times, in up to four buffers, and the skip list was 6% of a node's time. Only tombstones are listed often enough to keep sorted. |
| **Merge thirty flushes at once, not ten** | Built. A document is then merged once, where a long load merged it twice. A load of a million documents on six nodes now ends before its first merge. |

The last has a price. A node ends a load with up to 30 segments, or 70 after a long one, and searches are slower until one thread has merged them at about 25 µs a document.
That thread also limits a long load: 6 million documents went into three nodes at 24,800 a second, which is each node's rate in the short load, merges included.

## A wrong guess

The first new tokenizer had no branch at all: for each character it stored a byte and an offset, and advanced both cursors by 0 or 1. It took 6 ns a character, no less than the branching one.
Each store's address depended on the loads before it, and we suspect that this virtual machine does not let loads pass such stores. Finding the edges of words in a mask of 64 bits takes 2 ns.

## What is left

The flush is a third of the whole. A fifth of it finds the pairs of common words from positions, which the rows would give directly, and a sixth is compression.

## Inverting in the new order

A flush was 46% of a load. It inverted the rows in the order of arrival, made a list for each term, and gave those to the merger of terms, which sorted each by its new documents and sought each posting's positions twice.
The counting sort can take documents and terms in any order. So `RowInverter` takes them in the new segment's, and all that follows reads from front to back. Pairs of words are found in that order too, and need no sort.
A test holds its bytes equal to those of a merge.

| µs for a document, on a shared machine | `509da8f` | afterwards | just before this change | just after |
| --- | --- | --- | --- | --- |
| a flush of 32,768 standard documents | 50 | 33 | 26 | 18 |
| of 2,048 | 56 | 39 | 33 | 25 |
| of 32,768 real passages | 25 | 20 | | |
| of 2,048 | 25 | 15 | | |
| a merge into 65,536 standard documents | 31 | 37 | 22 | 20 |
| into 65,536 passages | 14 | 25 | | |

Each pair ran side by side, once, and the second pair in a quieter minute. The first also has the new code of positions and the dictionaries of sources, which make merges dearer.
**A whole load on shared cores did not show the gain:** 300,000 documents went into three nodes on four shared cores at 12,500 and 12,400 a second, against 11,800 and 12,300. The flush's share fell from 31% to 26%, and the compiler's and the replicas' rose.
On a quiet machine of 32 cores, with all of that day's changes, one run each gave 62,600 against 53,400, with only 18 cores busy in the nodes. So that load waits for something, and we have not found what.
The processor's part is spread thin. Of a copy's 100 µs, the table of terms takes 10, parsing twice and cutting 8, compression 5, the inversion 5 and positions 5.

## Beside `622e13dd`

A load was suspected of being a seventh slower than that release's. `a620fa95` and it loaded 200,000 documents into three nodes of one core, in the order old, new, new, old, on a busy machine.
The release took 2,620 and 2,868 a second, and the later build 3,190 and 4,370. The data nodes used 290 and 267 s of CPU against 257 and 205, start included. So it is no slower there. Six nodes on a whole machine were not compared.

## The merges that a short load did not need

Six nodes on 32 cores did load a million documents a sixth slower than `622e13dd`. The suspects were the beat, shared fsyncs, the ballots of `created`, confined search threads, the compilers' head start and outrunning. **It was none of them.**
`perf/scripts/load-speed -- --batch 2000` names the threads. These are µs for a document in three copies, the medians of three turns each.

| | flush | apply | merge | replicas' loops | compilers | all | documents a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `622e13dd` | 118 | 119 | 0 | 52 | 53 | 443 | 48,800 |
| `43dd70f5` | 121 | 116 | **44** | 60 | 61 | 512 | 41,500 |

[Merging 12 flushes at a time](few-large-segments.md#each-change) had replaced 30. A node of that load makes 16, so all six began a merge in its last third. That cost a tenth of a full machine, and its 2 GB met a disk that had spent its burst: a flush of the device's cache took 3 to 5 ms in place of 0.3, and a third of the cores stood idle.
Four cores had hidden it, since their loads were under 12 flushes.

| one run each, on one machine | µs a document | documents a second | verdict |
| --- | --- | --- | --- |
| 12 flushes | 542 | 34,500 | |
| **30** | 446 | 46,800 | Kept. It also spares 6 million documents [their extra pass](few-large-segments.md#ten-minutes-against-622e13dd), which was not timed again. |
| 30, with the files in memory | 473 | 47,600 | So the disk is then no limit. |
| 30, and a window of 4 MiB | 422 | 52,300 | Its host was quieter too. Single puts would wait behind four times as much. |
| 30, syncing each 64 MB and not each 4, and a log of 1 GB | 545 | 31,400 | The disk stalled for seconds. The stores took that for the load's end, and began to merge. |

A store that is divided among copysets keeps 12, which was measured on the yardstick. The merges are only put off: [searches that come at once](warming-up.md#what-the-first-minute-is-spent-on) now meet them.

**1.5 times `622e13dd`'s speed is out of reach of tuning.** The machine is nine tenths busy, and no method has a tenth of a copy's time. Two thirds of that is done alike by all three replicas, so only a load that indexes once and ships segments could get there.

With 30, and terms looked up without a view of each (not timed alone), three turns gave 49,900 to 52,700 documents a second, with a median of 51,600. `622e13dd` had 36,100 to 55,100, with a median of 49,900. One more pair, on a busier host, had 44,200 against its 46,200. So the two are level.
