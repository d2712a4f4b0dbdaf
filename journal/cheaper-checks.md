# Cheaper checks

## The problem

CI took 1,701 s and 41,042 s of CPU, against 13 minutes and a budget of 19,500. `SmallHeapTest` reached a limit of two minutes on the starved machine.

**We had guessed that the runner wasted half of that. Most of it is the machine.** Jobs took 1.4 to 2.7 times the CPU in `costs.txt`, though some of that is growth. They do much the same here when all 32 virtual cores are busy: `lint` takes 780 s, where 400 were listed.
So CPU seconds compare only between machines that are equally full. All figures below are of a full one, and of single runs.

## What starved it

| cause | now |
| --- | --- |
| `StartupTest` gave a node a heap of 2,000 GB under the shipped options, so Java mapped in half of the machine, 62 GB, before the node refused. A GB costs this virtual machine 1 to 3 s. | The test tells Java that the machine has 1 GB. It takes 4 s and 734 MB. A user who makes that slip still waits. |
| The runner added up what its jobs used, to find idle cores. Time that the host steals is charged to no job, so a full machine seemed to have room. In CI `lint` got one core, and `SeedsTest` 1.8 of its four. | `StolenCores` counts as busy. The cause is inferred, and the gain is not measured. |
| `costs.txt` lacked new classes. `CrowdTest` was taken for 6 s, and uses 20 or more in each of five methods. | Renewed |

## Limits of waits

Nine waits had Awaitility's default of 10 s, and some thirty had limits of their own from 30 s to 2 minutes. They now have `Hang.LIMIT`, of 10 minutes. `BenchCommandTest` gave a driver 2 to 3 s to get ready, and gives it 20.

Fault tests keep their limits, and so do the fixtures that they share: `RunningCluster.PATIENCE`, `TestIndex.await`, `LiveCluster` and the sockets' timeouts. A longer one would pass a recovery that comes only by a slow timer.
So do limits that tell linear work from quadratic, or a cancelled call from one that timed out. None of those was reached in the run below, at a load of 120 to 240.

## Where the CPU went

In a profile of three system tests, commands took nearly as much as nodes, about 2.3 s each. In short JVMs of the modules' tests, compiling took 40%.

| change | before, s | after, s |
| --- | --- | --- |
| Commands run in the test's JVM: `RestoreSafetyTest`; `RestoredRelativesTest` | 143; 408 | 66; 162 |
| A module's classes share a JVM, with the next row: `store`; `security`; `http` | 71; 42; 12 | 24; 12; 2 |
| `thrifty.options`, on some seeds of the simulation. The serial collector alone gave 94. | 101 | 71 |
| `control` with the optimizing compiler, and a node that takes its `KeptState` once for each state, not at each heartbeat. That was half of `CrowdTest`'s profile. | 256 | 77 |

| tried | result |
| --- | --- |
| JDK 25's ahead-of-time cache for commands | 1.3 s against 2.1. Picocli's classes are too old for it. |
| The optimizing compiler for `lint` | 764 s against 780 |
| Profiles of `SwapSequencesTest`'s nodes, and of the simulation | Both are flat. |
| The serial collector for cold nodes | Within 4% |
| Less inlining, or higher thresholds, for their quick compiler | A start takes 7.9 and 8.4 s. The usual options were not timed beside them. |

## The result

`CI=true bash .ci/run` on `2e4dc6aa` used **27,976 s of CPU, a third less, where the aim was half**. It ran 5,633 tests in 157 jobs. It took 1,508 s, but other work used about two fifths of the machine, and the order was that of the old costs. So 13 minutes is not shown.
At this speed of the cores it would take about 17 minutes alone, and at their speed on a quiet host about 11. Both are estimates.

One test failed: a new one of `JobsTest` needed the node that another had killed.

## What is left

| | CPU, s | what could be done |
| --- | --- | --- |
| The promise checker's seven runs | 6,800 | Compilers were 44% of a node there. The mark `quick` might save half, but [was judged weaker](checks-side-by-side.md#a-second-reading). |
| System tests | 16,200 | A cold node takes 8 s to start, and 0.08 of a core at rest, spread over a dozen threads. Some 35 classes could share a cluster, for perhaps 1,300 s, if they did not all use `archive`. |
| The modules' tests | 4,100 | |
| `lint` | 800 | |

## What changed for the tests

No seed, count, fault or expected answer changed.

| tests | change | what is lost |
| --- | --- | --- |
| System tests that are not `warm` or `launched` | A command runs in the test's JVM, unless another is running or the test builds its own command line. | They no longer pass through the launcher and `main`. The marked classes, the recovery drill and the checker do. |
| A module's classes | They share JVMs, as under Maven, with the serial collector. | A class no longer starts cold. A JVM that dies takes the later classes with it, and fails. |
| `checker`, `cli`, `consensus`, `http`, `java`, `node`, `runner`, `security`, `transport` | The mark `quick`, except on real deadlines | A fault of the optimizing compiler, which the warm system tests still meet. Races get other timings. |

## A second reading

A model that wrote none of this judged it. These were made strict again, at a cost in CPU that is not measured:

| what | why |
| --- | --- |
| The old limits in `SlowClientTest`, `ClusterMetricsTest`, `FileDiskTest`, `ErasureTest`, `IndexRouterTest`, `LoneDictionaryTest`, `UnindexedTest` and `UpkeepTest` | They inject faults or wait for a recovery, and had got ten minutes all the same. |
| Those of `Served.close` and of `SwapScenario`'s cancel | A request's timeout could free a leak, and a task could end by itself. |
| No archive of classes for the checker's nodes, or for `warm` ones that are not `quick` | It shortens every restart under load, and no node started as it does for users. |
| No `quick` for `consensus` and `transport` | Their fault tests race real threads, and it changed their timing. |

The other waits have no slow timer that could satisfy them. Commands in the test's JVM stay: they return sooner, so what follows one meets the cluster earlier.

## A second pass

A whole run then took 1,130 s and 27,500 s of CPU: 933 s for the jobs that share the cores, and 196 s for the real deadlines. **Thirteen minutes is still missed.** The figures below are of samples on a busy machine.

| change | result |
| --- | --- |
| A command reads only its own options, and not those of all twenty. So does each node as it starts. | 0.58 s of CPU against 1.22, for `status --version`, twice by turns. Over a run we estimate 1,000 s. |
| The launcher has no heap mapped in that cannot fit. | A user no longer waits for half of the machine before the refusal. |
| The warm-up's searches no longer reach the slow log. | A node had written 170 such lines in two starts. |
| `promises-with-changes` runs again on shared cores, without `PLANNED_WORK`. | It **adds** about 1,360 s. |

A reader had objected that the older promises no longer met starved cores in that run. The new job is the run as it was on six shared cores, and the one on idle cores is unchanged.

| tried or weighed | result |
| --- | --- |
| An archive of classes from a cluster that also loads, searches, swaps and backs up | A node loads 1,700 classes from jars in place of 3,200. `RestoreSafetyTest`'s nodes took 53.8 s against 55.5, once each, and the archive comes later. Left out. |
| Profiles of a cold start, of `SwapSequencesTest`, of the checker's nodes and of the simulation | All flat. A cold start takes 5.9 s, and a node at rest 0.09 of a core. |
| Sharing clusters | Most classes that could cost 20 to 45 s each, so perhaps 400 s in all. Not built. |
| `quick` for the checker | We had guessed that its cost was a hot spot. `promises-with-restarts` starts 14 nodes as shipped, and each compiles and runs cold under load for some 200 s of CPU. Only fewer or cheaper starts would help, and both make it weaker. |
| Simulations and `lint` on the cores that the real deadlines leave idle | It would save about 85 s. Not done, since a full machine slows every core. |

## Tidying beside it

| what | outcome |
| --- | --- |
| The command's import of the benchmark | The benchmark's jar adds `bench` as a service. |
| The circles of `TermEntry` and `CollectionCatalog` through `legacy` | Gone. The packages still refer to each other, since today's readers call the old ones. |
| The 429 of a node that doubts its client | Its type must stay that of an overload, and release 0.5 sends only the words. They are now written once, and `DoubtedClientTest` ties the client to them. |
| A package for the controllers' rules of swaps | Tried, and dropped. Its ten classes and the ledger's use each other, so it made a new circle and 45 errors of access. The rules must run in the ledger and the catch-up on a coordinator, so one module cannot hold both. |
| Code for old programs | None could go. What is left serves stored data, or a rolling upgrade that the manual promises. |
