# Refuse a flood of costly searches at the leaves

With one query in 100 hugely expensive, 92% of the others were complete in time on 15 machines. The
leaves already ran costly searches behind the rest, on a quarter of the cores.

The figures here are single runs of `bench faults` on three local nodes with 200,000 documents, on a
machine that other work kept busy. Its speed varied by a third from run to run.

## What they took

| what | how we knew |
| --- | --- |
| The client hedges each huge query twice, so three in 100 are huge. | 120 hedges a second for 60 huge queries. |
| Each has a first turn of 4 ms on every leaf, ahead of ordinary searches. | Searching rose from 18% to 43% of a node's samples. |
| The first one loads 140 classes in one step of 200 ms, and two of them hold both threads of a small node. | The log of class loading, beside 500 misses in the first second and none later. |
| Each is answered at its cutoff, so any stall over 25 ms makes one late. | The slowest took 305 ms. |

Parsing, surveys and message size were suspected, and were not among the causes that we found.

## Options

| option | result |
| --- | --- |
| As it was | 99.44% at 6,000 queries a second on nodes of two cores, and a median of 17 ms against 3.9. |
| Project a search's cost from its first step, and refuse if it cannot finish | Not built. Cold code is a hundred times slower, so a cold node would refuse what it needs to warm up. |
| Have the coordinator refuse kinds that have timed out | Not built. A dead shard looks the same from there. |
| Leaves learn which kinds are costly, and let in as many as finish | Kept. 99.46 to 100% on two cores, with nearly all misses in the first second. Over 90% of the huge ones get 429, mostly before any client hedges. |
| And start a kind that is not plain in the backlog | Kept. See [the figures](runs/separate-machines.md). |
| Forbid the compiler to speculate (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`) | 55 deoptimizations in a run against 398, but no fewer misses, and it served 84% of goodput in overload against 101%. |

Since a node's warm-up runs every kind of search, none loads classes any more, and only a kind with over 63 terms starts in the backlog.

The price is that a cheap search of the same kind as a flood shares its refusals. And a kind that is
cheap with a few costly members still wastes a first turn on each of those.

## Wake-ups

A batch woke one thread for each job, and a third of a small job's time went on that. Waking a second
thread only for half a millisecond of work took a job over two shards with a floor from 37 to 27 µs
(`StoreBenchmark`, 200 shards). About 7 µs of each figure is the benchmark's own waking of its caller.
The rest is the ranker's look-ups and first cache misses, with no method above 5%.
