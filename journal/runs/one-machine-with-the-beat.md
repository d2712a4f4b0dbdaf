# One machine, with the beat and the table of all words

Six nodes and the driver on one machine of 32 cores, with 1 million documents and the *unique* mix. `622e13dd` ran by turns with `d6713778`, which lacks only the routing to fewer nodes. Every answer was checked, and five audited in each run.

```sh
perf/scripts/steps --docs 1000000 --audit 5 unique:10:10:12000 unique:15:10:20000,26000 unique+faults:3:20:14000,19000
```

Cells are the share that was good, and ms of CPU a query. The first step begins 10 s after the load. **Only the last three runs had their cores to themselves.**

| build | s that the cores waited for their host | load, a second | 12,000, cold | 20,000 | 26,000 | 14,000 with faults | 19,000 with faults |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 2,508 | 23,000 | 0.9% | 12.6% | 7.2% | 33.8% | 30.1% |
| After | 1,317 | 26,400 | 20.7% | 34.6% | 27.1% | 41.8% | 38.8% |
| Before | 549 | 32,800 | 5.4% | 70.4% | 67.8% | 94.5% | 73.7% |
| After | 1 | 47,900 | 80.9% | 92.4%, 1.35 | 80.0% | 100%, 1.50 | 78.0% |
| Before | 1 | 54,700 | 68.4% | 92.9%, 1.42 | 82.2% | 95.7%, 1.79 | 79.6% |
| After | 1 | 46,200 | 86.9% | 96.8%, 1.42 | 84.4% | 99.15%, 1.55 | 85.3% |

With faults a query costs 0.85 of what it did, and **goodput is far from 1.5 times as high.** A cold cluster is no worse. The load may be a seventh slower, though [three other pairs](../beat.md#what-it-gains) showed no difference.

`2dc3a0c4`, with that routing, then ran three times with no other build beside it, after 45 s of warm-up. In the quietest run 18,000 a second were 99.97% good. With faults, 13,000 were 95.0% good, with 8,126 late answers whose cause is not known, and 16,000 were 99.64%.
A query took 630 µs in the search threads and 447 outside them, or 800 and 497 with faults. So at this size searching is now the larger part.

## With the kept pilot and prices

`991c49ec` by turns with release 0.5, three runs each, on 32 cores with 6 nodes and 1 million documents. Answers were checked, and a few audited. The first run of each met a busy host. Cells are the share that was good, in the order of the runs.

| | release 0.5 | `991c49ec` |
| --- | --- | --- |
| Documents loaded a second | 49,467; 54,427; 54,758 | **45,298; 43,138; 48,255** |
| 18,000 a second, no fault, 10 s | 85.0; 88.8; 96.4% | 99.999; 100; 100% |
| 13,000, slow shards and pauses, 25 s | 94.5; 96.0; 98.1% | 99.7; 96.5; 97.6% |
| 16,000 | 84.6; 94.0; 93.7% | 98.5; 96.9; 99.5% |
| 19,000 | 70.7; 77.0; 77.3% | 73.8; 75.0; 72.9% |
| CPU for a query at 13,000, ms | 1.86 to 1.87 | 1.53 to 1.60 |

**The load is a sixth slower, and the cause is not known.** We blamed the compilers' head start and limited it to nodes that search, which did not mend it. Neither build met a rate with faults. Six nodes are two leaves, so they send no pilot.

## A cold step, and a minute of faults

`01898bf2` by turns with release 0.5 (`622e13dd`), three runs each, on 32 cores with 6 nodes and 1 million documents. Each build had its own driver. Every answer was checked, and five audited in each run.

```sh
perf/scripts/steps --docs 1000000 --audit 5 unique:18:6:14000 unique+faults:6:60:13000 unique:2:7:18000,21000
```

The first step begins about 20 s after the load, and the faults about 35 s after it. Every run had the same six pauses, of 138 to 353 ms. Cells are the share that was good, the p99 of writes in ms, and ms of CPU a query. Bold steps were met. The rows are in the order of the runs.

| build | s that the cores waited for their host | load, a second | 14,000, cold, 6 s | 13,000, slow shards and pauses, 60 s | 18,000, 7 s | 21,000, 7 s |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5 | 284 | 45,507 | 52.4%, 237, 1.96 | 76.4%, 356, 1.84 | 45.7%, 1,417, 1.18 | 76.6%, 293, 1.14 |
| `01898bf2` | 3.7 | 45,696 | 85.8%, 537, 1.93 | 99.60%, 140, 1.46 | **100%**, 73, 0.88 | **100%**, 137, 1.01 |
| 0.5 | 0.7 | 55,718 | 86.4%, 227, 2.08 | 97.82%, 122, 1.72 | **100%**, 69, 1.17 | **100%**, 122, 1.09 |
| `01898bf2` | 16.6 | 51,749 | 88.1%, 279, 2.05 | 96.39%, 193, 1.85 | 94.1%, 303, 1.14 | 97.9%, 162, 1.05 |
| 0.5 | 0.7 | 56,137 | 92.6%, 213, 2.07 | 99.26%, 126, 1.75 | **100%**, 69, 1.17 | **100%**, 120, 1.12 |
| `01898bf2` | 1.0 | 54,715 | 96.9%, 239, 1.96 | 99.44%, 143, 1.50 | **100%**, 72, 0.89 | **100%**, 127, 0.97 |

The points below compare the two quietest runs of each build.

- **Neither build held 13,000 with faults, so no gain in goodput is shown.** The new build's misses came in the first 4 s: 3,089 of 3,092, and all 4,352. The pauses cost it next to nothing. Whether the nodes were still cold from the load or only new to slow shards is not known. The release's misses were not kept by the second. In the new build's other run, misses went on for 40 s.
- **Neither met 14,000 when cold,** which is two thirds of a rate that both meet when warm. A cold query costs about twice the CPU.
- With no fault both met 21,000, the highest rate offered, so these steps do not tell their goodputs apart. The release's miss of 18,000 in the last section came 45 s after the load, and this step about 100 s after it.
- A query costs 0.76 of the release's CPU at 18,000, 0.90 at 21,000, and 0.85 with faults. Its median at 18,000 is 20 to 21 ms, against 13.
- The load ran at 0.82 and 0.98 of the release's speed. The slower one was the build's first run, and the release's first was as slow, on a busy host.

## The *busy* mix, and a flood

`c0eecb71` by turns with release 0.5, in the same way, on another such machine.

```sh
perf/scripts/steps --docs 1000000 --audit 5 busy+faults:30:14:14000,17000,21000 busy:2:6:24000,28000 busy:2:10:75000,20000
```

The steps with faults last 14 s, and the first begins about 30 s after the load. Only the third has pauses: three, of 698 to 900 ms. Cells are the share of queries that was good, the share of writes that missed, and ms of CPU a query.

| build | s that the cores waited for their host | load, a second | 14,000 with faults | 17,000 with faults | 21,000 with faults |
| --- | --- | --- | --- | --- | --- |
| 0.5 | 67.7 | 48,468 | 46.3%, 57%, 1.97 | 63.9%, 47%, 1.55 | 63.6%, 49%, 1.24 |
| `c0eecb71` | 10.3 | 54,920 | 82.9%, 0.02%, 2.03 | 82.2%, 2.0%, 1.55 | 67.6%, 7.1%, 1.28 |
| 0.5 | 4.6 | 57,711 | 72.3%, 38%, 2.06 | 82.2%, 14%, 1.57 | 74.2%, 35%, 1.26 |
| `c0eecb71` | 1.1 | 57,381 | 98.6%, 0%, 1.78 | 96.0%, 0.002%, 1.48 | 80.5%, 0.5%, 1.26 |
| 0.5 | 1.1 | 58,799 | 79.3%, 24%, 2.04 | 87.9%, 6.1%, 1.57 | 71.8%, 37%, 1.29 |
| `c0eecb71` | 3.7 | 56,297 | 91.8%, 0.004%, 1.97 | 90.9%, 0.15%, 1.55 | 72.4%, 2.1%, 1.28 |

The same runs went on with no fault. Bold steps were met.

| build | 24,000, 6 s | 28,000, 6 s | 75,000, 10 s | p99 of the driver's delay in sending those, s | then 20,000, 10 s |
| --- | --- | --- | --- | --- | --- |
| 0.5 | 36.6%, 67%, 1.03 | 77.8%, 18%, 0.95 | none good | 8.2 | **100%**, 0%, 1.15 |
| `c0eecb71` | 83.2%, 14%, 1.00 | 74.6%, 8.1%, 0.98 | none good | 8.8 | **99.999%**, 0%, 1.13 |
| 0.5 | 77.6%, 16%, 1.02 | 85.4%, 9.6%, 0.97 | none good | 6.4 | **100%**, 0%, 1.13 |
| `c0eecb71` | 92.2%, 5.0%, 1.07 | 94.1%, 0.4%, 0.98 | none good | 7.1 | **100%**, 0%, 1.07 |
| 0.5 | 95.9%, 1.7%, 0.97 | 88.4%, 1.5%, 0.95 | none good | 6.4 | **99.999%**, 0%, 1.15 |
| `c0eecb71` | 90.6%, 10%, 1.00 | 80.9%, 7.6%, 0.98 | none good | 6.1 | **100%**, 0%, 1.09 |

- **Neither build met a rate with faults.** The rates were too high for nodes that were still cold, so they bracket no goodput. At 14,000 the new build served more queries in every run, and missed at most 9 writes of 47,285, where the release missed 11,324 or more.
- With no fault both met 20,000, and neither met 24,000. That step gave a new driver only 2 s to warm up, and p99 of its own delay was 24 to 352 ms, so the cluster may do better.
- **The flood does not show what the cluster serves under overload.** One driver on the nodes' own cores could not send 75,000 queries a second. It fell seconds behind, and latency counts from when a request is due. `perf/scripts/overload` gives the driver cores of its own, and was not run.
- Both builds were back at once in the step after the flood, which begins 2 s after its last answer. The rate rises during the first of those seconds.
- The median load ran at 0.98 of the release's speed, and at 0.93 in the last section. It is no longer a sixth slower.
