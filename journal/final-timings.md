# Compare builds at the same rates, and count the pauses

**The problem.** A search for goodput offers each build other rates, and so other pauses. Short fixed steps had left two puzzles: every build missed the second faulty step on write p99 alone, and none met more than 21,000 queries a second although later ones took less CPU.
`perf/scripts/steps` now offers the same rates to any build, and says how many pauses each step had.

Unless it says otherwise, a run is of six new nodes, 1 million documents in 1,000 shards, and the driver, on a virtual 32-core AMD EPYC machine that ran nothing else. Each section had a machine of its own.
*Steal* is the share of the time for which its cores waited for its host's. Cells are percentages of good queries, in bold if the rate was met, with a write p99 over 250 ms in brackets.
Every answer was checked, and each run of `steps` on Quillstone ended with 10 or 20 answers audited at rest. None was stale or wrong.

## What the seed had done to earlier figures

The pauses follow from the corpus's seed, the number of earlier commands, and the step's place. Six nodes average one pause in 9 s. We worked them out for [the earlier steps](runs/one-machine.md#beside-f9b1651) of that length.

| faulty step | pauses, ms |
| --- | --- |
| 1 | n4 288, n2 485 |
| 2 | n3 431, n1 165 and 130 |
| 3 and 4 | none |

- **The published 13,000 and 15,000 "with slow shards and pauses" had no pause.**
- **The second step's slow writes are an election.** n3 is a controller. A write that misses a replica needs a mark, and a mark needs a leader.
  In the next section's runs that step's write p99 was 514 and 270 ms in the two in which n3 led, each with an election, and 148 to 203 ms in the other four. Steps of 96 s with up to five elections had 160 to 180 ms.

## What limits goodput

`e0c97ec2` ran by turns with the same code without its [longer rounds](pace-of-a-full-machine.md), on *unique*. After 40 s of warm-up the clean steps lasted 9 s. The faulty ones lasted 18 s, and had 2, 5 and 4 pauses.

| rounds | steal | 14,000 | 18,000 | 21,000 | 24,000 | faults, 12,000 | 14,000 | 16,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| longer | 8.3% | 30.6 (381) | 36.8 (426) | 74.1 | 76.7 | 95.5 (375) | 90.1 (514) | 83.5 |
| an eighth | 5.4% | 76.0 | 73.9 | 73.7 (371) | 79.0 (276) | 67.1 | 93.6 | 53.2 |
| longer | 3.4% | 83.8 (291) | 97.0 | 70.1 (295) | 61.9 (287) | 97.7 | 88.5 | 90.8 |
| an eighth | 0 | **100** | **100** | 94.9 | 86.8 (256) | 96.3 (375) | 95.8 | 87.5 |
| longer | 0 | **100** | **100** | 95.6 | 97.0 | 94.2 (453) | 99.4 (270) | 91.6 |
| an eighth | 0 | **100** | **100** | 95.3 | 88.9 (391) | 96.3 (410) | 99.2 | 89.5 |

| cores, in the fifth run | search | clients | replica | coordinator's loop | writes and indexing | merges and flushes | compiler | driver | idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 18,000 | 10.4 | 3.0 | 1.7 | 1.2 | 2.2 | 0.5 | 0.5 | 2.2 | 8.1 |
| 21,000 | 13.1 | 3.0 | 1.8 | 1.3 | 2.5 | 2.2 | 0.7 | 2.5 | 2.7 |
| 14,000 with faults | 12.5 | 2.1 | 1.9 | 1.3 | 1.9 | 2.4 | 1.0 | 2.0 | 4.8 |

- **The limit is processor time.** With slow shards a query's searching takes 0.89 ms against 0.58, and most of the gap between clean and faulty goodput is [that](cost-of-a-hedge.md).
- **Near the limit, misses come in a few bad seconds.** They are mostly refusals by the window, and partial answers. In every quiet run of this section and the next, the clean step at 21,000 had such seconds about 60 to 70 s after the load. We did not find what happens then.
- **The first two seconds of the first slow shards** held nearly all of the quiet runs' misses at 12,000. The nodes [compile anew](hedging.md#what-slow-shards-cost) then, and the driver had had only 4 s to warm up.
- **A little steal costs much.** At 3 to 8% over a run, no rate was met, and the window refused searches while 2 to 7 cores were idle.

## Seven switches that gained nothing

The commit "Try seven switches at random while a full machine serves", run on top of `1cd4b55b`, set seven switches anew every 2 s, each on for half of the time and independently of the others. Three runs with no steal each had 80 s at 21,000 *unique* queries a second, and 96 s at 14,000 with slow shards and ten pauses.
They were 99.57, 99.59 and 99.35% good clean, and 99.48, 99.35 and 99.44% with faults. Cells are a switch's mean effect over those 264 periods.

| switch | median | p99 | write p99 | misses in 1,000 |
| --- | --- | --- | --- | --- |
| Ticks stay short while rounds grow | -9% | +2% | +6% | +2 |
| Search threads are woken as eagerly as on an idle node | +5% | +1% | +5% | -1 |
| The window aims at a time half as long again | -4% | -4% | -4% | -3 |
| Replies linger for at most 3 ms, not 8 | -5% | -5% | -5% | -2 |
| Merges and flushes run under `SCHED_IDLE` | -8% | -8% | -3% | +2 |
| Writes lose their priority | -3% | -5% | +31% | -1 |
| Searches get the loops' priority | -1% | -6% | +1% | -7 |
| The standard error | 5% | 4% | 6% | 3 |

Of 28 effects only one is clear: writes need their priority. None of the switches was kept. The last is the one to try again, though the loops were put above the searches for the sake of overload.
A switch that lasts 2 s also hides what merges that are put off would cost later.

**Wrong guess.** That refusals beside five idle cores meant a window that closes too soon, or threads that wake too late.

The same runs began with 9,000 a second, from 10 s after the load, with no switch on. Over 20 s, 94.9, 94.7 and 96.1% were good, and nearly all misses were in the first five seconds.

## Other mixes, TLS, OpenSearch and the baseline

`7eb24884`, one run each, in this order. Steps lasted 9 s after 40 s of warm-up, but for the baseline's 12 s after 30, and OpenSearch's 20 s after 80.

| what | steal | load, documents a second | rate: good |
| --- | --- | --- | --- |
| [The baseline](baseline.md), `3b9c0b7`, *unique* | 0.6% | 17,400 | 30: 99.2; 50: 99.0; 70: 98.7; 90: 98.8 |
| Real passages, a tenth of them distinct, *unique* | 0.7% | 73,500 | 12,000: **100**; 16,000: **100**; 20,000: 98.2; 24,000: 82.7 (356) |
| The same on `f9b1651` | 0.1% | 84,500 | 12,000: **100**; 16,000: **100**; 20,000: **100**; 24,000: 78.3 (532) |
| *pages* | 0 | 55,600 | 6,000: 84.6; 8,000: 84.0; 10,000: 81.7; 12,000: 70.7 |
| The same on `f9b1651` | 0 | 61,000 | 6,000: 71.7; 8,000: 87.5; 10,000: 84.3; 12,000: 73.3 |
| OpenSearch 3.9.0 with 6 shards, *unique* | 0 | 29,700 | 900: **100**; 1,200: **99.996**; 1,500: **99.95**; 1,800: 99.2 (319) |
| and then *busy* | | | 1,200: **100**; 1,500: **99.92**; 1,800: 98.8 (283) |
| *unique* with TLS and keys | 0 | 56,500 | 14,000: **100**; 18,000: **100**; 21,000: **99.91**; 24,000: 71.4 (631) |
| *unique* | 0 | 58,500 | 14,000: **100**; 18,000: **100**; 21,000: **99.94**; 24,000: 98.3 |

- A query took 1.13 ms of the servers' CPU at 18,000, and 1.27 with TLS, which also took the median from 11 ms to 25. OpenSearch took 16.6 ms at 1,500, and the baseline 111 at 90.
- The baseline's misses are all partial answers, about one in 100 at any rate. Its goodput of 98 was on the narrow workload.
- *Pages* began too high to find a goodput. Both builds then served 8,200 to 8,800 a second, at 2.4 to 3 ms for each query offered.

`perf/scripts/overload --cores 1 --seconds 12` followed, with three nodes and 100,000 documents. It audits nothing.

| offered | 1,500 | 2,500 | 3,500 | 10,000 | 35,000 |
| --- | --- | --- | --- | --- | --- |
| good, a second | 1,500 | 2,100 | 2,820 | 2,080 | 1,590 |
| slowest response, ms | 62 | 254 | 281 | 234 | 231 |

Three earlier runs of `1cd4b55b` had a starved host. With 9% of steal, *pages* were 32 to 54% good at those rates. With 3%, TLS was 57 to 84% good. With 2%, the one-core nodes served 810 to 1,970 of 2,000 to 40,000 offered.

## Beside the releases

`6880e6d3`, `f9b1651` and `9d5cacf5` ran by turns in that order, three times, and the last drove them all. `6880e6d3` had only the first two phases. The runs checked 23.9 million answers and audited 180.

```sh
perf/scripts/steps [--build DIR] unique:40:10:14000,18000,21000,24000 unique+faults:8:18:8000,12000,14000 \
  busy:8:10:18000,21000,24000,27000 busy+faults:8:12:12000,14000,16000
```

Clean steps lasted 10 s. The faulty ones of *unique* lasted 18 s and had 2, 5 and 4 pauses, and those of *busy* lasted 12 s and had 1, 1 and 2.

| *unique* | steal | load, documents a second | 14,000 | 18,000 | 21,000 | 24,000 | faults, 8,000 | 12,000 | 14,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `9d5cacf5` | 0 | 56,400 | **100** | **100** | 97.5 | 88.8 | **100** | 100 (479) | 99.5 |
| | 0 | 55,900 | **100** | **100** | 99.7 | 87.4 (301) | 99.7 | 100 (324) | 99.6 |
| | 1.0% | 60,000 | **100** | **100** | 92.6 (313) | 83.4 | 99.87 | 100 (301) | 96.0 |
| `f9b1651` | 0.1% | 58,800 | **99.999** | **99.999** | 97.1 (408) | 85.1 | **100** | **99.985** | 97.5 |
| | 0.1% | 65,700 | **100** | **100** | **99.92** | 94.1 | **100** | **100** | 98.0 |
| | 0.4% | 68,600 | **100** | **100** | 98.5 | 98.0 | **100** | 97.2 (492) | 96.7 |
| `6880e6d3` | 1.0% | 55,400 | 6.0 | 9.3 | 20.6 | 35.6 | 44.9 | 24.5 | 17.2 |
| | 0 | 63,800 | 9.5 | 27.1 | 34.1 | 37.3 | 52.5 | 29.1 | 26.1 |
| | 0.1% | 65,200 | 7.5 | 7.0 | 14.8 | 45.9 | 68.5 | 45.7 | 35.8 |

| *busy* | 18,000 | 21,000 | 24,000 | 27,000 | faults, 12,000 | 14,000 | 16,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `9d5cacf5` | **100** | **100** | 92.2 | 78.0 (334) | **99.99** | 99.2 | 93.6 |
| | **100** | **99.94** | 96.4 | 89.9 | **99.998** | **99.92** | 93.7 |
| | **100** | **99.98** | 93.0 (291) | 94.3 | **100** | **99.99** | 95.1 |
| `f9b1651` | **100** | 98.7 | 88.6 | 76.5 | **100** | **99.997** | 94.7 |
| | **100** | **100** | 92.0 (395) | 87.5 | **99.997** | **99.999** | 94.6 |
| | **99.997** | 96.9 | 96.5 | 87.6 | **100** | **99.999** | 81.4 (352) |

| range of the three runs | CPU for a query, ms | `f9b1651`'s | median, ms | `f9b1651`'s | write p99, ms | `f9b1651`'s |
| --- | --- | --- | --- | --- | --- | --- |
| *unique*, 18,000 | 1.19 to 1.24 | 1.29 to 1.42 | 13 to 25 | 11 to 18 | 72 to 92 | 57 to 91 |
| with faults, 12,000 | 1.65 to 1.81 | 1.90 to 2.10 | 26 to 32 | 19 to 41 | 301 to 479 | 113 to 492 |
| *busy*, 21,000 | 1.08 to 1.13 | 1.26 to 1.32 | 25 to 28 | 25 to 31 | 114 to 139 | 131 to 193 |
| with faults, 14,000 | 1.64 to 1.78 | 1.83 to 1.96 | 40 to 53 | 27 to 36 | 99 to 122 | 94 to 100 |

- **A query takes about a tenth less CPU than in `f9b1651`, and only clean *busy* met a higher rate for it.** Loads were 4 to 15% slower.
- **By the rule for goodput, *unique* with faults did worse.** At 12,000 all queries but one were good, and writes missed in every run. That is the step that stops n3. These runs did not record who led, so they do not rule out that elections have become slower.
  Two runs also missed 8,000, the step in which nodes first meet slow shards. `f9b1651` never did.
- **`6880e6d3` refused most searches,** with or without steal. It was never offered a lower rate to warm up at, so this is not its goodput. We did not look for the cause.
