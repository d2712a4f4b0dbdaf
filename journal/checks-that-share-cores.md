# Checks that share cores, on nodes that start cold

## The problem

With [a job for each class on cores of its own](checks-side-by-side.md), a whole run had grown to between 21 and 24 minutes on 32 cores. The jobs held about 39,000 core-seconds, and ten minutes have 19,200.
Nothing measured what they used. Linux's sums for a process's children leave out the nodes, which outlive the commands that start them, so the runner now samples `/proc`.

An idle node takes 0.03 of a core. `BulksOfCommandsTest` held 210 core-seconds and used 10, and `ClusterWideFaultHealthTest` held 340 and used 54. The rest was mostly starts.

## A cheaper start

Three nodes on four cores, in single runs, with other work on the machine:

| variant | CPU seconds a node | MB a node | verdict |
| --- | --- | --- | --- |
| As shipped | 21.0 | 760 | Kept for the checker, for deadlines, and for tests of starts, heaps and compiled answers |
| Only the quick compiler | 10.3 | 710 | Kept where faults meet the default deadline |
| No warm-up | 7.6 | 410 | Kept for tests that compute for long |
| Both | 5.1 | 380 | |
| Both, and JDK 25's ahead-of-time cache | 3.7 | | Left out. Nodes and commands need one each, and the incubating vector module turns off its linking. |
| **Both, and one archive of classes** | 3.5 | 280, without huge pages | Chosen for most classes. Making it takes 22 s, beside the other jobs. |
| The cache, and higher thresholds for the quick compiler | 4.2 | | The interpreter takes what the compiler saves. |

We had turned down a start without a warm-up, because it needs a switch and cold nodes miss the default deadline. The switch is now [a setting that users can use too](warming-up.md#doing-without-it), and the harness gives a cold cluster a default deadline of 10 s.

`cluster up` took 3.4 CPU seconds, and takes 2.1 without the optimizing compiler, so the launcher turns that off for the short commands.
Building only the named command's model saved about 0.2 s more. It broke `demo`, which runs the others, and `search -word`, whose model is transformed, so it was dropped. Picocli's classes are too old for the cache, which gained a command only 0.1 s.

## Sharing the cores

| option | verdict |
| --- | --- |
| Fewer cores for each job | Not built. A start wants five cores for some seconds, and then none. |
| Admit by each job's mean use | Not alone: it lets many clusters start at once. |
| Admit by the use of the moment | Not alone: it fills the machine while jobs wait, and they all wake later. |
| **Admit while the larger of the two leaves the job's cores idle** | Chosen. On two cores it still runs one job at a time. |
| Clusters shared between classes, and JVMs shared between short classes | Not built. A cold cluster costs 12 CPU seconds, so some 25 classes would save 300, and each would then depend on the others. |

Each job is told how many processors it has, so it sizes its threads as before. Tests of real deadlines run after all the others have ended, pinned as before.

**We had not expected sessions to matter.** Linux can share the cores among sessions before it shares them among threads. Each node has a session, while all the tests and their commands had one between them, and crawled whenever the machine was full. Each job now has its own.

## What the jobs use now

These were measured in batches, on 16 cores that other work shared. So the CPU seconds hold roughly, and the times by the clock do not.

| jobs | core-seconds held before | CPU seconds now |
| --- | --- | --- |
| System tests | 25,900 and more | About 11,000 |
| The other modules' tests | About 6,000 | 4,800 |
| The checker's three long runs, unchanged | 5,800 | 2,500 |
| The linters | 460 | About 400 |

That is about 19,000 with the checker's short runs, for which we expect 12 to 13 minutes. Ten would need 14,500. The dearest that are left compute, and start few nodes:
`RealDataTest`, `GeneratedDataTest`, `SwapSequencesTest`, `SeedsTest`, `SmallHeapTest` and `LargeAnswersTest` take over 400 each. What a node spends on each of the sequences' new indices has not been profiled.

`SmallHeapTest` once passed its two minutes for a step, at a ninth of the weight of other programs on its cores. No system test failed for its speed there.

## What changed for the tests

No seed, workload, limit or expected answer changed.

| tests | change | what is lost |
| --- | --- | --- |
| System tests without the mark `warm` | Cold nodes, and 10 s for a search that names no timeout | They no longer meet the warm-up, or show in passing that a search keeps the default deadline. |
| More system tests, and `api` | The mark `quick` | They would miss a fault of the optimizing compiler. `RealDataTest`, `GeneratedDataTest`, `SameHitsTest`, `StockClientsTest`, the checker and the tests of `search` and `engine` still run its code. |
| `FaultsTest` | Only the stopped node's 250 ms run on warm nodes and alone. | Nothing: its other searches name their timeouts. |
| `HealthTest` | Its test of a node that is warming up at first got a cold node, and so showed nothing. `launchWithLongWarmUp` now turns the warm-up on. | Nothing |
| The checker | After a disk is emptied, it runs `override wiped`, as receipts now wait for that. | Nothing |
| `ReleasedDataTest` | Each image has a method, so that they run side by side. | Nothing |

## Whole runs

| commit | the machine | seconds | CPU seconds | failed |
| --- | --- | --- | --- | --- |
| `be75c3c7` | Other work on some cores | 812 | 19,279 | `SameHitsTest`, which compared cursors that now name the request |
| `77cd8042` | Its host took up to a quarter of the time | 1,173 | 24,583 | `SearchLimitsTest`, for [a fault of the product](bugs/a-repeated-word-of-a-phrase-is-built-again-for-each-place.md) |
