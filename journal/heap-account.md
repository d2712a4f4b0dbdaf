# One account of the heap

## The problem

Each part of a node has [its own share](heap-in-a-load.md#one-budget) of the heap. With the mappings, the open segments and the caches they add up to about 1.4 heaps, and most let one last item pass, which can be a quarter of the heap or more. That was only arithmetic until it was tried.

Three nodes of 512 MB with every role had 150 indices of 900 fields. One got all the requests of 38 clients: documents of 10 MB, bulks of numbers, slow readers, updates, snippets, `terms` of 60,000 values, new fields and takedowns. It ran out of heap in 20 s.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Smaller shares | They would lower documented limits, for a sum that hardly ever occurs. |
| Every share draws on one counter too | Some 25 counters of five kinds would have to report. What they count are estimates, and they miss what has been received and waits for a loop. |
| The heap in use after any collection | Every survivor is promoted at once, so that is mostly garbage. A node with 143 MB alive at most showed 508. |
| **What a full collection leaves** | It is exact, has everything in it, and costs a request one read of a flag. The node that died had 20 such collections in the 14 s between passing half of its heap and nine tenths. A node with room has none, so nothing changes for it. |

Once half of the heap is alive, `HeapAccount` is *crowded*, until a later full collection finds less or 5 s pass without one. Half, since the heaviest put takes two fifths. Large searches, reads and answers then have an eighth of their room, and no last item passes. Large puts wait their turn sooner, and none is refused for it. Takedowns, deletes and the reserve for ordinary searches keep their room.

## Figures

The flood above, on four shared cores. Each row is one run.

| | lasted | most alive, MB | full collections | takedowns that failed |
| --- | --- | --- | --- | --- |
| Before | 20 s | 509 | 33 | |
| Before, again | all 80 s | 492 | 149 | 3 of 91 |
| With the account | all 60 s | 339 in the last 25 collections | 48 | 0 of 127 |

Large requests pay for it: 21 `GET`s of 10 MB passed, against 53 in the longer run before. No bulk ended in any of the runs, since the searches left no core for indexing.

## What it does not do

It stops no work that has begun, and no merge or catch-up, so it is no proof that the heap suffices.
