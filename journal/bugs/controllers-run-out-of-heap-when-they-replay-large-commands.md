# Controllers run out of heap when they replay large commands

**Found by** a tester, a model. The case is `controllers-run-out-of-heap-when-they-replay-large-commands`.

**How it showed.** 150 new fields on a mapping of 4 MB left a log of 782 MB. A controller with a heap of 256 MB ran out of it at its next start.

**Cause.** A snapshot came every 4,096 entries, and 1,024 stayed behind it, whatever their size. After a start, Ratis evicts no segment past the snapshot until it has closed a new one, so all that is replayed stays in the heap.

**Fix.** `LogBudget` counts bytes too: a snapshot is due after 8 MB, or the last snapshot's size if that is more, and at most 4 MB stay behind it. `RatisMachine` takes it and purges between two entries, so a long log that is stored already shrinks as it is replayed.

| option | why not |
| --- | --- |
| Only limit Ratis's cache | It is limited now, but the limit does not hold in a replay. |
| Ask Ratis for a snapshot | It takes one only once all that is committed is applied, and keeps a fixed count of entries. |

**Cost.** Large commands write up to twice as much, and a follower that is 4 MB behind may need the snapshot.

**Test.** `LargeEntriesTest`.
