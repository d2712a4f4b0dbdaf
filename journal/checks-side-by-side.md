# Checks side by side, each on cores of its own

## The problem

`.ci/run` took 25 to 30 minutes on 32 cores. Maven tests a module only after the modules that it needs, lints while it compiles, starts the system tests last, and stops at the first module that fails. The promise checker came after all that.

We first timed every test class of `6880e6d3` in a JVM of its own, on two cores, or on four for a system test. Other work shared the machine for the second half of that run.

| tests | seconds, added up | core-seconds used | core-seconds held |
| --- | --- | --- | --- |
| 227 classes of the modules | 2,046 | 2,800 | 4,100 |
| 43 system tests | 3,902 | 12,400 | 15,600 |

**We had guessed wrongly that the cost was in sleeps and simulations.** Four fifths of it is in system tests, and most of that in starting nodes. A node takes 16.4 core-seconds to become ready: 7.2 in the compilers, and most of the rest in its warm-up. Compiling the whole project without the linters takes 18 s on five cores.

## How to run them

| option | verdict |
| --- | --- |
| More of Maven's threads and Surefire's forks | Not built. Tests would still wait for other modules' tests, and forks share all cores, so a deadline can lose its processor to a simulation. |
| One Maven for each module | Not built. Maven 3.8 finds a sibling module only if it is installed, or built in the same run. |
| One JVM for many classes | Not built. It would save about a second for each class, and make a test depend on what warmed the JVM before it. |
| **A job for each class, pinned to cores of its own, longest first** | Chosen. A test meets the same small machine in a whole run, alone, and on two cores. It leaves about a quarter of the held cores idle. |

The linters compile into `target/lint`, beside the tests. When they fail, they run again with errors as warnings, because Maven skips every module that needs a failed one.

## Making a node's start cheaper

Three nodes on four cores, with other work on the machine's other cores:

| variant | seconds to ready | core-seconds a node | verdict |
| --- | --- | --- | --- |
| As shipped | 14.2 | 16.4 | Kept for the tests of searching, heaps, starts and deadlines, for the promise checker, and for any new class. |
| Only the quick compiler | 8.0 to 8.7 | 8.7 to 8.9 | Chosen for the classes marked `quick` in `costs.txt`, which test commands, membership and backups. |
| That, and no huge pages | 8.3 | 8.8 | No gain. |
| That, and an archive of loaded classes | 6.6 | 6.6 | Left out. We estimate that it saves 30 s of a run, and making it takes 13. |
| No warm-up | not tried | | It needs a switch in the product, and cold nodes would miss the default deadline in tests that are about something else. |

## The result

Both whole runs shared the 32 cores with other builds, tests and benchmarks, so neither shows an idle machine.

| commit | load average | jobs | seconds | core-seconds held | outcome |
| --- | --- | --- | --- | --- | --- |
| `1a2b78b5` | 50 to 100 | 286 | 731 | 21,100 | 2,573 passed, 16 failed, 16 skipped |
| `627a70e7` | 90 to 160 | 306 | 880 | 26,000 | 2,936 passed, 7 failed, 13 skipped |
| `c5cb674e` | 30 to 70 | 309 | 693 | | 3,038 passed, 1 failed, 15 skipped |

Each failure was a test, or a finding of the linters, that a recent commit had outdated. None was a missed deadline. In the second run those cost about 1,200 core-seconds, since the linters ran twice and a command waited for a minute.
Taking each job's better time of the first two gives 20,000 core-seconds, or about 11 minutes with the build. That is an estimate, and still of busy cores. Five whole passes in a row have not been shown.

The classes with real deadlines, which are `FaultsTest`'s stopped node, `RollingRestartTest`, four classes of `consensus` and `SearchLimitsTest`, passed in both runs, and four more times in a row on five cores.
On two cores we ran only the linters, both runs of the checker, `SmallHeapTest`, `SearchLimitsTest` and five system tests or methods of them, the two with deadlines among them. All passed, in 21 minutes. A whole run there should take between two and three hours.

On five cores of that busy machine, `bin/test control` took 24 s with its build, `replication` 41 s and `api` 68 s. `engine`, `scatter` and `consensus` each have a class of two to three minutes.

What would gain most next is a cheaper start of a node, or fewer starts: `ControllersTest` and `FaultsTest` start six nodes for each method. No more clusters are shared than were before.

## Every test that changed

No test's seed, workload, limit or expected answer changed, except as this table says.

| test | change | why it is no weaker |
| --- | --- | --- |
| All | Each class has a new JVM, and sees 2 to 8 cores instead of the machine's. | They had to pass on two already. Those of concurrency and of splitting a search get 4 or 8. |
| System tests | Nodes do not map their heaps in at the start, and ports begin at 20,000. | Mapping only spares a node page faults, and a cluster took up to 24 GB for it. |
| System tests marked `quick` | Their nodes run without the optimizing compiler. | They assert the same, on slower nodes. They would no longer meet a fault of that compiler, which the unmarked classes and the checker still would. |
| `FaultsTest` | Its tag `alone` is gone. The class has six cores of its own, one for each node. | The 250 ms stand. |
| `CommandLineTest.searchPrintsATitleAsText` | It stores `margay` in place of `ocelot`. | Another test stores `ocelot` in the same cluster, so it passed only in Surefire's alphabetical order. |
| `CommandLineTest.aFilingOfFiveMegabytesIsOrdinary` | It stores `beluga` in place of `narwhal`. | Likewise. |
| `OperatorSlipsTest.aListOfTakedowns…`, `ProxyPagesTest` | Their servers also answer `GET /_mapping`. | An export now asks whether it has left out an index. |
| `SmallHeapTest` | One load runs for each core, instead of all at once. | The same loads and heaps. Each has five minutes from its own start, where it had five from the end of the one before. |
| `DeadlineUnderFaultsTest`, `SlowReplicaGridTest`, `SeedsTest` | Their cases run on every core of the job. | Each case has its own simulated time and seed. |
| `RankingTest` with narrow vectors | `bin/test` runs it, and Maven no longer does. | The same options. |
| `SearchLimitsTest.longStepsLeaveTurnsForCostlySearchesOfAnotherKind` | Its 2 s are counted by `SearchThreadsStopwatch`. | See below. |
| `SearchTurnsTest` | New. It holds the scheduler's turns and rests to the millisecond, on a `SchedulerClock` that only they move. | |

### The two seconds of `SearchLimitsTest`

[An earlier try](tests-on-busy-machines.md) counted only processor time, and was judged laxer, since it missed a wait while the search threads rest. The stopwatch adds the time in which they all rest or are blocked, and so leaves out only their waits for a processor.

| on two cores | by the stopwatch, in ms | by the clock, in ms |
| --- | --- | --- |
| Nothing else on them | 534, 604 | 773, 730 |
| Beside three busy loops | 904, 1,793, 470, 904, 1,094 | 9,454, 10,641, 563, 1,074, 1,196 |
| A scheduler that rests for 500 ms after each costly turn | 1,580 | 1,638 |
| A scheduler that never moves long steps aside | fails at 2,000 | unanswered at 1,633, when the test stopped |

It still depends on how fast the processor is. `SearchTurnsTest` has the same scene with no time in it.

## What still needs time to spare

`FaultsTest` (250 ms), `RollingRestartTest` (1 s) and the elections of `consensus` are real deadlines, and are unchanged. They have cores that no other job uses, but other programs on the machine can still take those. Nothing is ever repeated until it passes.

## What the new runner got wrong

Its temporary folder was closed to other users, so `SharedFilesTest` skipped itself, and the run was green without it. Reading the reason for every skip found that.

The linters' second run first stopped at a finding of the null checker too, whose explicit severity outranks Error Prone's switch for warnings.

## A second reading

A model that wrote none of these changes judged them, by reading only.

- The `quick` classes are weaker: a fault of the optimizing compiler or of Lucene's vector code would pass them. The four that check search answers
  (`ReleasedDataTest`, `OddDocumentsTest`, `StockClientsTest` and `SearchDefaultsTest`) lost the mark. Nineteen keep it.
- `SearchLimitsTest` is slightly weaker: its 2 s leave out collections and time blocked in a system call. The wall clock less the threads' waits in the run queue would count those, and is not built.
- `SmallHeapTest`, `FaultsTest` and the runner itself are as strict.

## The order of jobs

At `e0c97ec2` a whole run took 708 s on 32 cores: 26 to install and build, and 681 for 362 jobs. **We expected a critical path, and there is none.** The longest job takes 330 s, and all of them hold 21,000 core-seconds, which is 656 s of 32 cores. So splitting a class gains nothing, and no order can gain over 25 s.

We replayed that run's times, each varied by a tenth, under several orders. These are means of 20 replays, in seconds, and not real runs.

| order | 8 cores | 16 | 32 | 64 |
| --- | --- | --- | --- | --- |
| Longest first, and the next job waits for its cores, as it was | 2,825 | 1,355 | 677 | 343 |
| Longest first, and any job that fits may pass | 2,717 | 1,367 | 706 | 340 |
| Most core-seconds first, likewise | 2,717 | 1,366 | 705 | 341 |
| **Most cores first, then longest, likewise** | 2,622 | 1,314 | 664 | 341 |

Letting jobs pass loses by itself, because narrow ones then keep the wide ones waiting until the end.

Turning off the verification of classes in the `quick` nodes gained nothing: 9.6 to 13.1 core-seconds to start, against 9.4 to 11.9.

## Limits that only look for a hang

At a load of 180, `SmallHeapTest` failed in `TestIndex.await`, which gave any step two minutes by the clock. That load computes for 42 s. `HangWatch`, [since removed](loosened-tests.md), counted those two minutes, and the test's five, without the time in which the process waits for a processor. A deadlock still fails after the same time, and an endless loop after the same work.
Beside a busy loop of ten times its weight, the load failed as before with the old limit, and passed in 331 s with the new.
