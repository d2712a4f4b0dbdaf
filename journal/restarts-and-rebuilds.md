# What a restart and a rebuild wait for

Every figure is from two cores of a busy machine, where the same run could differ by half. None can be held against a target.

## A restart

A node of 6 million documents searched 7.5 to 11.4 s after a kill. We profiled one whose 69 segments were hard links to those of 700,000 documents, with about 3,000 writes to replay.

| cause | how we knew | change | by itself |
| --- | --- | --- | --- |
| A start freed, 4 MB at a time, what a killed merge had left. | With a stray file of 1.4 GB, the index was open 20.3 s after the node began to join, against 6.6 and 7.8. | The name goes at once, and the room in the background. | With both changes, 6.4 s with that file and 7.4 without. |
| Segments were opened in turn, and their fields were counted twice. | Half of the main thread's CPU | Up to four threads, and one count in short runs | The same stage took 2.2 to 6.3 s, against 5.3 to 15.6, in five runs each by turns. |

The slow runs of the old figure came soon after a load, so a stray file is their likely cause. That is not shown.

**Without a stray file, the time until it searched did not clearly fall:** 11.5 to 19.2 s, against 12.1 to 23.7. We had expected the index to be the limit.
But the compilers took 14 of the start's 35 s of CPU, the warm-up 6.6 and opening 1.2, and the leaf waits for the warm-up.

| dropped | why |
| --- | --- |
| The leaf listens before the warm-up's flood of refusals | No gain above the noise, and the node was ready 3 to 5 s after its leaf, in place of 0.5. |
| Build only the `node` command, which could save 0.5 s | With commands added by `addSubcommand`, `search` took `-word` for an option. |

## A rebuild

With two senders and no searches, the stream ran at 130 to 150 MB a second. A cut of half a segment took 12 µs a document, a fifth of it in packing sources with a new dictionary.
One thread makes each stream, and a round waits for all of its streams. So three large shards from two senders took two rounds, which we take for the cause of the 86 MB a second on [separate machines](a-tenth-of-the-archive.md).

A sender whose first stream takes only part of its share now makes a second at once. A cut that keeps at most half of its sources counts half of their heap, or the two would take turns.
A lone sender with streams of one shard gave 66 and 63 MB a second, against 60 and 59. Both cores were full, so **the gain on a node with idle cores is not measured.**

- **The first form fell back to comparing documents.** The sender closed the first export, since the shards that had been asked for overlapped. Only real nodes showed it, because the simulated export went on after it was closed. It now fails as the real one does.
- An import that waited for its files to be read back held up all others. It no longer does. That was not timed by itself.
- Reading only the wanted stretch of each list took a cut of a sixth from 13.2-16.8 µs a document to 11.8-12.5. It is not merged.
- A cut whose average length differs by over 2% from its segment's needs the general merge. One sixteenth of a segment took that way, at 43 µs a document.

## After a load

One index alone, with 400,000 documents, got 1,000 searches and 500 writes a second from 10 s after its load. It ran twice in one JVM, with no warm-up. These are µs of CPU for a search, from one run of a variant of `StoreBenchmark` that was not kept.

| | searching | merging | compiling and collecting |
| --- | --- | --- | --- |
| Cold code, the first 8,000 searches | 756 | 767 | 2,340 |
| Warm code, the same | 434 | 411 | 52 |
| Warm code, 48 s later | 363 | 2 | 23 |

So cold code is most of it. Many segments cost a search a fifth more, and merges take 0.4 of a core for about 20 s, at the lowest priority. Nothing was changed.

## Erasure

`ErasureBenchmark` with 400,000 documents, side by side: 14.6 µs a document over 18 passes, against 30.6 over 8 for `6880e6d3`. **That is 0.48, and the aim is a third.**
The profile is flat: positions take three tenths, and no other part over an eighth. Nothing was changed.

Splitting segments as a recovery fills the disk would not keep [its room for erasure](bugs/a-recovery-spends-its-room-for-erasure.md). Every segment would have to be small, and small ones take more room.

## Trying to break the memory pool

Three real nodes of 100,000 documents, and a fourth that joined, ran with assertions on. A trial build swung their budgets between 45 and 200 MB every 3 s, failed one in 2,000 reads of searches and writes, and held one in 700 for 120 ms.
Each of the three made six erasure passes and had 90,000 to 140,000 misses. None of 5,014 checked and 994 audited answers was wrong, and nothing loaded from an absent block.
The cores were overloaded, so most queries were refused. No lease was recalled during a read, so that path is still untried on real nodes.
