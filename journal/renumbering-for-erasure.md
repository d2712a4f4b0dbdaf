# Erasure renumbers a segment's lists, and still rewrites them

## The problem

A pass rewrote all that a node holds on one thread: a projected 100 minutes for 240 million documents, against a budget of 30. The aim was a third of the CPU, and a cost that follows the takedowns.

## Why it still follows the corpus

Half an hour brings 540 takedowns to a shard of 2 million. Each document has roughly 150 words and as many pairs, so that is about 160,000 postings, and positions beside them. The shard's index has about
180,000 blocks of 16 KB. Editing in place would thus write a large part of them anyway, and [give up immutable files](rewriting-for-erasure.md). That is arithmetic, and was not built.

Copying blocks of positions unchanged fails too. They are cut by rank, so one dropped posting moves all that follow, and a hole would show that the erased document had the word.

So the floor is to decode and encode each posting once. We put that at 11 µs a document, with the sources and the file.

## What was done

`ErasureBenchmark` with 400,000 documents on two cores of a busy machine, in format 6. The last pass of one run each:

| | the process's µs a document |
| --- | --- |
| The general merge | 37 |
| `TermCarrier` and `PairCarrier`, which sort nothing and find no pair again. Large segments are no longer joined with small ones, which would lose that. | 22 |
| Also sources read ahead, ids sorted by runs, a bitmap for new numbers, and a prefix sum in `PositionsWriter` | 19 |

By the profiles, in µs a document: reading ahead saved 1.1, the bitmap 1.0, the runs 0.6 and the prefix sum 0.35. The rewriting thread itself then took 13.

On a quiet machine with 1 million documents, the last three passes took 20.5, 19.2 and 24.5 µs. `78e2706b`, whose segments were a fifth smaller, took 41.1, 31.6 and 29.9.
**That is two thirds, and the aim of a third is missed.** We had counted on the thread's 13 µs, and have not found where the rest of the process's time goes.

A pass now takes more threads if one would be late. At 21 s for a million, a large node needs 84 minutes of them: 17 minutes on the five that 16 cores allow, if its heap and disk keep up. That was not run.

## Not tried

- **Keeping the dictionary of sources.** It may stay only if no document of its sample has died, which is so in about one pass in four.
- **Fewer passes.** One in three quarters of the period would save a third. But a quick pass says nothing of how long the next will take, and the deadline is a promise.

## Receipts

A pass named at most 10,000 takedowns of a shard, and the rest waited for "further passes, which rewrite nothing". Under a stream of takedowns each of those rewrote everything. A pass now keeps a hash of
eight bytes for each of the rest, and names them as the first are closed. A round every minute can then close 166 a second for each shard, and 3,300 for each node. Those are its limits, and were not measured.
