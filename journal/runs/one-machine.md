# Goodput on one machine

Runs up to `e0c97ec2`, as they were recorded. [The manual](../../docs/performance.md) has the latest figures.

Goodput in queries a second, with 6 nodes and the driver on one 32-core machine. [bench.md](../../docs/internals/bench.md) defines goodput and the mixes.
Quillstone has 1,000 shards. OpenSearch 3.9.0 has 6, its best of 1, 6 and 24 on standard documents, and ran once in each layout.
The ratios to OpenSearch are between figures of one machine, where the engines ran by turns. Each set of figures names its commit.

| highest rate met for 9 s, in each of three runs | commit | queries a second | `f9b1651`, by turns with it |
| --- | --- | --- | --- |
| ranked, no repeats | `fff79bb3` | 21,000; 18,000; 18,000 | none; 21,000; 18,000 |
| the same with slow shards and pauses | `fff79bb3` | 13,000; 15,000; 15,000 | 13,000; 15,000; 15,000 |
| ranked, 40% repeats | `c7ff1e83` | **none**; 20,000; **none**, of rates from 16,000 | 16,000; 18,000; 21,000 |
| the same with slow shards and pauses | `c7ff1e83` | **none**; **none**; 15,000, of rates from 12,000 | 12,000; 14,000; 14,000 |

**These are steps of 9 s, not holds of 60 s, and they show no gain over `f9b1651`.** With repeats the later build did worse, though it was started at higher rates.
Several runs missed a lower rate than they met, and several met the highest that they were offered. `f9b1651`'s first runs had a starved host. The admission of searches has changed since.
[Every step](#beside-f9b1651) is below.

**The comparison with OpenSearch, with longer holds, is of the earlier commit `dcdbe5a`.** [A busy host](#on-a-busy-host) lowers goodput greatly.

| 1 million standard documents | held for | Quillstone, median of three runs | its worst run | OpenSearch | ratio of the median | of the worst run |
| --- | --- | --- | --- | --- | --- | --- |
| *busy*, 40% repeats | 60 s; OpenSearch 20 s | 13,240 | 12,374 | 1,058 | 12.5 | 11.7 |
| *unique*, no repeats | 10 s | 11,776 | 11,270 | 1,236 | 9.5 | 9.1 |
| *busy* with slow shards and pauses | 20 s | 8,777 | **no rate held**; 99.88% good at 7,699 | not run | | |

The ratios are for 99.9% in time. If 99.8% will do, OpenSearch with one shard served 2,161 *busy* queries a second in a 3 s trial, and our median is 6.1 times that.

*Pages* of standard documents are of commit `ad72dd7`, in [one run](#result-pages). Quillstone held **7,861** a second for 20 s. OpenSearch with 6 shards held 99.9% at no rate from 300 down to 20.

**The real text below is a small set repeated under new ids,** which adds ties and no words. Each figure is one run of `43a1bce`, held for 10 s, and OpenSearch was tried only with 6 shards.

| real text | mix | Quillstone | OpenSearch | ratio |
| --- | --- | --- | --- | --- |
| 1 million passages, 101,813 of them distinct | *unique* | 16,262 | 1,482 | 11.0 |
| | *pages* | 3,545 | 413 | 8.6 |
| 64,068 court opinions, 3,538 of them distinct | *lawyers* | 6,496 | 757 | 8.6 |

Other figures are on the pages for [many machines](separate-machines.md), [ranking](ranking.md), [result pages](result-pages.md), [the store](store.md), [bulk loads](beside-a-load.md) and [traffic](traffic.md).

## Method

The runs of `dcdbe5a` on standard documents, and those of `43a1bce` on real text, each had a virtual AMD EPYC machine that ran nothing else.
Its cores waited for its host's 2.3% of the time in OpenSearch's standard run with 6 shards, 1.6% in Quillstone's third, and at most 0.6% in the others.
There are three replicas and 24 writes per 100 queries. The engines ran by turns, OpenSearch first. Each run loaded a new cluster and took the mixes in the order below.

```sh
bin/quillstone cluster up --dir D --nodes 6 --shards 1000 --heap 4g --faults
LAUNCHER up --dir D --nodes 6 --port 9400 --shards 6 --heap 6g      # or OpenSearch: see bench.md

export QUILLSTONE_JAVA_OPTS="-Xms3g -XX:SoftMaxHeapSize=3g -XX:+AlwaysPreTouch"
bin/quillstone bench load --dir D --batch 2000 --docs 1000000
bin/quillstone bench run --dir D --mix busy --rate 7000 --warm-up 65s --duration 5s --audit 0     # warms Quillstone
bin/quillstone bench goodput --dir D --duration 3s --max-holds 3 --precision 7 --audit 20 \
  --mix busy --warm-up 5s --hold 60s --budget 86s --from 14000
```

| engine | `--mix` | `--warm-up` | `--hold` | `--budget` | `--from` |
| --- | --- | --- | --- | --- | --- |
| Quillstone | `busy` | 5s | 60s | 86s | 14000 |
| | `busy --fault slow-shards,pauses` | 2s | 20s | 43s | 75% of *busy*'s goodput |
| | `unique` | 2s | 10s | 33s | 90% of it |
| OpenSearch | `busy` | 80s | 20s | 121s | 0, to take it from the warm-up |
| | `unique` | 3s | 10s | 34s | *busy*'s goodput |

Real text is loaded with `--text FILES --passages`, or with `--text OPINIONS --batch 200 --docs 64068`. The passages are from opinions, statutes, executive orders, speeches and news.
Each engine then had 75 s of warm-up, and 12 to 15 s more for *pages*. Quillstone's first 60 s were at 3,000 a second, or 800 for *lawyers*. The searches had `--from 0 --precision 10` and 35 s each.

`perf/scripts/goodput --mix busy,unique,pages --faults both` holds every rate for the standard 60 s. Expect lower figures from it where a hold here was shorter: in two runs of three, a *busy* rate that was met for 3 s failed its hold.

## Every run

Latency and CPU are those at the run's goodput, and CPU includes the writes. Where no rate was held, they are for the lowest tried.

### Quillstone

| mix | run | goodput | lowest rate missed | p50 and p99, ms | write p99, ms | server CPU per query, ms |
| --- | --- | --- | --- | --- | --- | --- |
| *busy* | 1 | 13,835 | 14,803 | 29, 142 | 96 | 1.82 |
| | 2 | 12,374 | 13,240 | 24, 123 | 86 | 2.01 |
| | 3 | 13,240 | 14,000 | 30, 145 | 106 | 1.86 |
| *busy*, slow shards and pauses | 1 | 9,813 | 10,376 | 33, 127 | 63 | 2.59 |
| | 2 | 8,777 | 9,281 | 24, 106 | 60 | 2.78 |
| | 3 | **none** | 7,699 | 68, 180 | 113 | 3.15 |
| *unique* | 1 | 11,776 | 12,451 | 13, 61 | 56 | 2.01 |
| | 2 | 13,166 | 13,921 | 20, 91 | 72 | 1.90 |
| | 3 | 11,270 | 11,916 | 45, 172 | 124 | 2.14 |
| passages, *unique* | | 16,262 | 20,327 | 28, 121 | 91 | 1.56 |
| passages, *pages* | | 3,545 | 4,432 | 14, 37 | 20 | 6.06 |
| opinions, *lawyers* | | 6,496 | 8,120 | 13, 75 | 82 | 3.56 |

With their [superseded *pages*](../end-to-end-speed.md#figures-that-later-runs-replaced), the runs checked 7.8 million answers and audited 627 against exhaustive search. None was stale or wrong. The driver took at most 2.2 cores, and was at most 30 ms late for 99.9% of a held rate's requests.

In the third run with faults, 9,392 a second was met for 3 s, and then all three holds failed: 99.0% were good at that rate, 96.9% at 8,777 and 99.88% at 7,699. That run's host was the busiest of the three, but the cause was not established.

The first release, `b975c48`, ran *unique* on the passages too, after 60 s of warm-up. It held 99.9% at no rate tried, down to 373 a second. It was 99% good at 984 for 3 s, and in a closed loop answered 5,364, of which 91% were good.
Its published 14,000 was for [the narrow workload](../end-to-end-speed.md#the-figures-published-with-b975c48), on which no later goodput has been measured.

### OpenSearch

| mix | shards | goodput | lowest rate missed | p50 and p99, ms | write p99, ms | server CPU per query, ms |
| --- | --- | --- | --- | --- | --- | --- |
| *busy* | 1 | none | 1,585 | 9, 96 | 117 | 10.2 |
| | 6 | 1,058 | 1,118 | 11, 71 | 70 | 20.1 |
| | 24 | 449 | 475 | 10, 49 | 29 | 43.6 |
| *unique* | 1 | 891 | 953 | 7, 70 | 70 | 7.8 |
| | 6 | 1,236 | 1,322 | 12, 76 | 66 | 18.8 |
| | 24 | 561 | 701 | 12, 71 | 46 | 39.3 |
| passages, *unique* | 6 | 1,482 | 1,567 | 12, 69 | 77 | 16.1 |
| passages, *pages* | 6 | 413 | 454 | 13, 76 | 27 | 41.0 |
| opinions, *lawyers* | 6 | 757 | 946 | 23, 86 | 116 | 33.0 |

Its stale hits are not held against it. These figures may understate it:

- **With one shard, a few late queries set its goodput, not its capacity.** Its *busy* holds were 99.82 to 99.88% good from 1,585 to 1,933 a second, and lower rates were not tried. It completed 3,087 in a closed loop.
- Twelve shards were tried only in [an earlier run](../end-to-end-speed.md#the-figures-of-ee25ee5), where they served less than 6.

### The loads

| documents a second | Quillstone | OpenSearch, 1 shard | 6 | 24 |
| --- | --- | --- | --- | --- |
| standard documents, `dcdbe5a` | 54,200; 52,600; 53,600 | 26,800 | 23,700 | 29,700 |
| the same in the run of result pages, `ad72dd7` | 55,100 | | 25,700 | |
| passages, `43a1bce` | 82,400 | | 41,400 | |
| opinions, `43a1bce` | 8,780 | | 4,240 | |

OpenSearch loads standard documents fastest with 12 shards, which [the store's page](store.md#a-bulk-load) compares.

## Result pages

```sh
perf/scripts/goodput --mix pages -- --warm-up 50s --duration 4s --max-holds 3 --precision 8 --audit 20 --hold 20s --budget 105s --from 4500
perf/scripts/goodput --opensearch LAUNCHER --shards 6 --mix pages -- \
  --warm-up 70s --duration 8s --max-holds 1 --precision 15 --audit 0 --hold 20s --budget 150s --from 300
```

Commit `ad72dd7`, and then OpenSearch, once each on one such machine. Its steal time, for which its cores waited for its host's, was 12 s and 42 s.

| | offered, a second | good | server CPU per query, ms |
| --- | --- | --- | --- |
| Quillstone | 7,861, for 20 s; 8,789 was missed | 99.922% | 3.58 |
| OpenSearch, 6 shards | 300 | 86% | 104 to 150, from 300 down to 79 a second |
| | 240 | 92% | |
| | 154 | 97% | |
| | lower rates, down to 20 | about 98% | |

Quillstone's p50 and p99 were 21 and 146 ms, and its write p99 was 71 ms. The driver checked 491,863 of its answers and audited 40.
Right after the load a document took 7,879 bytes of disk over all its replicas, against OpenSearch's 6,251. [The store's page](store.md#disk) has the sizes once merges have settled.

## Beside `f9b1651`

Each later build ran by turns with `f9b1651`, three times each, on a virtual 32-core AMD EPYC machine that ran nothing else. The later build drove both, and each run loaded a new cluster.
The cores waited for their host's 2.8% and 1.0% of the time in the two runs marked as starved, and at most 0.3% in the others.

```sh
bin/quillstone cluster up --dir D --nodes 6 --shards 1000 --heap 4g --faults
export QUILLSTONE_JAVA_OPTS="-Xms3g -XX:SoftMaxHeapSize=3g -XX:+AlwaysPreTouch"
bin/quillstone bench load --dir D --docs 1000000 --batch 2000
steps() { bin/quillstone bench run --dir D --mix MIX --audit 0 --rest 1s --duration 9s "$@"; }
steps --warm-up 30s --rate RATES
steps --warm-up 8s --rate RATES --fault slow-shards,pauses
bin/quillstone bench audit --dir D --mix unique --audit 10      # after unique only
```

**Correction:** the seed put no pause in the third and fourth steps with faults, so those had slow shards alone. That applies to the table at the top too.

Each cell is the percentage of good queries at that rate, in bold if the rate was met. A write p99 over 250 ms also misses it, and is given in brackets.

| *unique*, `fff79bb3` | 12,000 | 15,000 | 18,000 | 21,000 | faults, 8,000 | faults, 11,000 | faults, 13,000 | faults, 15,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| run 1 | 99.215 | **100** | **100** | **100** | **100** | 100 (387) | **100** | 97.867 |
| run 2 | **100** | **100** | **100** | 97.859 | **99.936** | **100** | **100** | **99.916** |
| run 3 | **100** | **100** | **100** | 99.828 | **100** | 100 (401) | **100** | **99.994** |

| *unique*, `f9b1651` | 12,000 | 15,000 | 18,000 | 21,000 | faults, 8,000 | faults, 11,000 | faults, 13,000 | faults, 15,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| run 1, starved host | 85.437 | 83.417 | 86.140 (324) | 87.640 | **100** | 100 (436) | **100** | 97.387 |
| run 2 | **100** | **100** | **100** | **99.987** | **100** | **100** | **100** | **100** |
| run 3 | **100** | **100** | **100** | 95.081 (311) | 100 (285) | **100** | **100** | **100** |

| *busy*, `c7ff1e83` | 16,000 | 20,000 | 24,000 | 28,000 | 32,000 | faults, 12,000 | faults, 15,000 | faults, 18,000 | faults, 22,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| run 1 | 88.152 | 82.078 (383) | 86.893 (266) | 75.307 (295) | 58.784 (319) | 97.513 | 99.989 (492) | 86.411 | 65.022 |
| run 2 | 94.641 | **100** | 96.032 | 65.945 (492) | 65.043 (283) | 96.249 | 99.989 (408) | 82.052 | 59.297 |
| run 3 | 94.294 | 98.389 | 98.784 | 76.199 (358) | 74.008 | 97.194 | **99.999** | 88.938 | 70.977 |

| *busy*, `f9b1651` | 12,000 | 14,000 | 16,000 | 18,000 | 21,000 | faults, 8,000 | faults, 10,000 | faults, 12,000 | faults, 14,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| run 1, starved host | 90.216 | 92.293 | **99.997** | 99.740 | 87.569 (264) | **99.995** | **100** | **99.999** | cut off |
| run 2 | **100** | **100** | **100** | **100** | 98.979 | **100** | 100 (397) | **100** | **99.915** |
| run 3 | **100** | **100** | **100** | **100** | **100** | **100** | 100 (442) | **100** | **100** |

- **On *unique* the later build takes about a tenth less CPU, but meets no higher rate.** At 18,000 a query took 1.14 to 1.20 ms, against 1.30 in `f9b1651`'s quiet runs. With faults at 15,000 its median latency was worse: 46 to 53 ms against 26 to 31.
- **On *busy* the builds were not offered the same rates.** A warm-up runs at the first rate, so `c7ff1e83` began cold at 16,000, and `f9b1651` at 12,000. That may explain its first clean misses, which were mostly refusals and then partial answers. Its misses at 12,000 with faults, which `f9b1651` always met, are not explained.
- The driver reports its lateness for one step of each command. It fell behind at 32,000 in two runs, and at 21,000 in `f9b1651`'s first two runs of *unique*.
- The runs checked 15.7 million answers and audited 60 at rest. None was stale or wrong. The *busy* runs with faults were stopped by a time limit before a fifth rate ended, so their checks were not reported.

The earlier `53b63559` [served less](../routing.md) than `f9b1651` on *unique* with no fault: 12,300 to 14,600 of 20,000 offered.

## On a busy host

`1cf032d` and the earlier `509da8f` ran by turns, in this order, on one such machine whose host kept its cores waiting for up to a third of the time. That share is the *steal*.
**These runs show what a busy host does to goodput. They neither show that the later build serves more, nor rule out that it serves less.**

The commands are those of [the method](#method), with 50 s of warming in place of 70, and `--warm-up 3s --hold 30s --budget 56s`. `1cf032d` drove both. `--from` was 13000 clean and 9000 with faults for `509da8f`, and 18000 and 13000 for `1cf032d`.
That budget allows four trials, so after a first guess that was far too high the search is coarse. A hold that is failing ends early, so its share of good answers may be of a few seconds.

| commit | steal | load, documents a second | *busy* goodput | with slow shards and pauses |
| --- | --- | --- | --- | --- |
| `509da8f` | 32% | 21,000 | 1,704; 3,408 missed | none; 24% good at 6,599 |
| `1cf032d` | 22% | 28,200 | 4,719; 9,216 missed | none; 63% good at 5,457 |
| `509da8f` | 8.1% | 38,600 | 8,320; 10,400 missed | none; 99.7% good at 4,722 |
| `1cf032d` | 7.6% | 44,500 | 4,719; 9,216 missed | 9,532; 10,867 missed |
| `509da8f` | 1.6% | 45,600 | none; 99.0% good at 12,295 and 98.1% at 10,079 | 5,383; 5,760 missed |
| `1cf032d` | 6.5% | 63,200 | none; 98.4% good at 17,023 and 65% at 13,956 | none; 98.6% good at 5,457 |

The last cluster then held 3,100 *unique* queries a second for 60 s and missed 6,054, with 8% of steal. Write p99 was 59 to 145 ms at the rates that were held.
The searches that finished checked 4.6 million answers, and none was stale or wrong. In the second row the driver ran out of open files after its clean hold, so that search has no final audit.
In the last row's last clean hold the driver itself fell behind, by 25 ms for one request in 1,000.

Three more clean *busy* searches followed with the same commands. They too are single runs, and coarse.

| machine | commit | `--from` | *busy* goodput | write p99, ms |
| --- | --- | --- | --- | --- |
| Another such, with 2.4% of steal | `1cf032d` | 17000 | 16,077; 17,000 missed | 139 |
| A slower one, with 1.3% in the first run | `ca11aa5` | 22000 | 11,264; 17,600 missed | 158 |
| The same, just afterwards | `509da8f` | 17000 | 4,456; 8,704 missed | 53 |

In the first the driver fell 30 ms behind for one request in 1,000. On the slower machine it ran out of its 20,000 open files after each hold, so those have no final audit. With slow shards and pauses there, `ca11aa5` held 4,194 and missed 8,192, with no rate tried between, and `509da8f` held **more**, 5,742, and missed 6,144.

## Targets

Ratios are to OpenSearch's best layout of those tried, by the median. The figures for *busy* and *unique* on one machine are `dcdbe5a`'s. The targets ask for 60 s holds, which on one machine only our clean *busy* had. Linked figures have their methods on their own pages.

| target | must | aim | measured | result |
| --- | --- | --- | --- | --- |
| *busy* goodput against OpenSearch | 5 times, and 3 for the index alone | 8 times and 25,000, and 6 for the index | 12.5 times | met; the **aim of 25,000 missed** |
| *unique* goodput against OpenSearch | 3 times | 6 | 9.5 times | aim met |
| *pages* goodput against OpenSearch | 3 times | 8 | [26 times](#result-pages) a rate at which it was 86% good; it held none | aim met, in one run against one layout |
| the same on real passages, and for lawyers' queries on real opinions | 3 times | 8 | 8.6 times each | aim met, in one run on repeated text against one layout |
| ranked search on a million real passages | 6 times, and twice `b975c48`'s | 12 | 11.0 times, and 16 times `b975c48`'s rate at 99% | met, with the same limits; **aim missed** |
| CPU of each class, 1,000 shards against 6 | 1.5 times | equal | [at most 1.01 times](../slow-shards.md), on three nodes with 400,000 documents | met; unclear for paragraphs |
| the slowest query in 1,000 against the median, idle | 10 times | 5 | [about 4 times](result-pages.md#the-slowest), on three nodes at 300 a second | aim met there |
| the worst query found, against one merged Lucene index | twice its CPU | equal | [up to 4.3 times](../query-hunt.md#what-is-left) | **missed** |
| snippets for 20 real opinions | 10 ms | 4 | [under 1.5 ms on average](result-pages.md) | aim met |
| ranking four 2M-document shards with a floor, against `b975c48` with none | a quarter | a seventh | [0.44 to 0.45](ranking.md#full-size-shards), and 0.2 on the wide mix, with no writes running | **missed** |
| memory for a copy of a document, under a cap, at 80% of goodput | 1,000 bytes | 750 | [54 to 59% at 1,000 bytes](store.md#memory) | **missed** |
| disk against OpenSearch | 1.3 times | equal | [1.02, 1.03 for opinions, 1.29 for passages](store.md#disk) | met |
| bulk load against OpenSearch | 1.5 times | 3 | [1.8, 2.0 for passages, 2.1 for opinions](#the-loads); [1.5, 1.7 and 2.3](store.md#a-bulk-load) against 12 shards, the first across two machines | met |
| a node with 6M documents searches after a kill | 10 s | 5 | [7.2 to 8.0 s](store.md#a-restart) | met |
| goodput with slow shards and pauses against clean, on one machine | 80% | 95% | 71%, 71% and under 59%, with shorter holds than the clean runs' | **missed** |
| the same on 27 machines, and that goodput with 20M documents | 80%; 25,000 | 95%; 50,000 | [77%; 8,500](separate-machines.md#27-machines-of-6-cores) | **missed** |
| goodput on 300 one-core machines, with slow shards and pauses | 25,000, and more than on 100 | | [11,000](separate-machines.md#300-machines-of-one-core) | **missed** |
| median on those, idle and at goodput | 20 and 60 ms | 10 and 30 | [51 ms at goodput](separate-machines.md#300-machines-of-one-core) | met at goodput; not measured idle |
| one node slow, stopped, cut off or stalled, on 27 machines | 99.9% complete | 99.99% | [99.99%](separate-machines.md) | aim met |
| a rack stopped at 60% of goodput; with pauses too; shard searches added | 99.5%; 98%; 10% | 99.9%; 99.3% | [99.99%; 99.18%; 3% on 27](separate-machines.md) | met |
| 3 and 10 times goodput offered | 80% served, under 0.5% partial, none after 250 ms | 95% | [on 27 machines](separate-machines.md) | met at 3 times; **missed** at 10 |
| write p99 at clean goodput | 50 ms | 25 | 56 to 124 ms; 71 for *pages* | **missed** |
