# One machine, after the work on the limits

Three comparisons with `e7934181`, each on a fresh virtual machine of 32 cores (AMD EPYC) that ran nothing else. The builds took three turns each, the old one first, and the new build's scripts and driver measured both. Every run is given. "Wait" is the processor seconds for which the machine waited for its host in the whole run. No run found a wrong answer.

## The first searches, at `40b4d023`

    perf/scripts/first-searches build:BUILD new load:50000 offer:8000:15 new load idle:90 offer:14700:20 offer:14700:5

The first cluster only warms the driver. The rate is 70% of [an earlier warm goodput](../practice.md#results), which was not measured again. **The aim of 99.9% is not met.**

| run | wait | load, s | CPU a node while idle, s | good in 20 s | refused; partial; late | p99, ms | missed in the first three seconds | good in the next 5 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| old 1 | 300 | 24 | 52 | 3.49% | 281,135; 2,420; 23 | 383 | 14,555; 14,769; 14,538 | 23.1% |
| new 1 | 17 | 21 | 358 | 98.84% | 3,363; 3; 58 | 142 | 3,424; 0; 0 | 100% |
| old 2 | 41 | 20 | 52 | 32.93% | 191,162; 5,815; 105 | 377 | 14,549; 14,764; 14,531 | 72.7% |
| new 2 | 27 | 18 | 266 | 98.59% | 3,943; 133; 62 | 160 | 4,137; 0; 1 | 100% |
| old 3 | 12 | 18 | 41 | 49.25% | 141,526; 7,527; 63 | 243 | 14,485; 14,652; 14,205 | 95.9% |
| new 3 | 8 | 19 | 282 | 97.87% | 5,226; 164; 866 | 214 | 5,386; 842; 27 | 100% |

The aim allows 294 misses. The new build missed one search in all after the third second, and the old one missed some in every second. Of the first run's wait, 192 s fell in the measured step. The next step missed none under the new build, so a driver that begins a step does not explain the first second.

## `state /s law`, at `40b4d023`

    perf/scripts/sentence-search --build BUILD ../shared/data/*.ndjson.gz

This ran at the start of each run above, with waits of 4 s at most. It sends ten searches with default settings at once after the load, then searches with a long timeout for 5 s, and then twenty more with default settings. **Warm nodes meet the aim, and new ones fail two or three of their first four searches.** The times are the client's, in ms.

| run | the first ten | twenty warm ones | with a long timeout |
| --- | --- | --- | --- |
| old 1 | Six got 429 and four 503 | All got 503 | 2,030 |
| new 1 | 243 (429), 222 (429), 234, 210, 200, 127, 110, 116, 123, 110 | All complete, in 66 to 173 | 112 |
| old 2 | All got 503 | All got 503 | 2,033 |
| new 2 | 235 (429), 228 (429), 163, 233, 105, 126, 97, 107, 116, 123 | All complete, in 94 to 168 | 107 |
| old 3 | Five got 429 and five 503 | All got 503 | 2,290 |
| new 3 | 238 (503), 230, 219 (503), 218 (503), 163, 124, 107, 113, 93, 94 | All complete, in 89 to 203 | 152 |

Every complete answer had the hits of the search with a long timeout. Its total was a lower bound (`gte`) in all but one. The exact total is 953 under both builds. The old build had only three searches in which to warm up, and the new one 31 to 42.

## The main job, at `012b0695`

    perf/scripts/steps --build BUILD --threads --docs 500000 --audit 5 unique:25:10:14000,18000 unique+faults:5:20:12000

Each step has the share that was good, the median and p99 of queries and the p99 of writes in ms, and the servers' ms of CPU for a query.

| run | wait | loaded a second | 14,000 | 18,000 | 12,000 with faults |
| --- | --- | --- | --- | --- | --- |
| old 1 | 53 | 39,269 | 99.678%, 23/168/145, 1.49 | 100%, 28/69/100, 1.13 | 100%, 26/78/84, 1.40 |
| new 1 | 147 | 45,175 | 96.66%, 30/172/274, 1.52 | 99.571%, 38/178/187, 1.25 | 99.995%, 33/98/117, 1.45 |
| old 2 | 153 | 43,279 | 99.999%, 30/134/170, 1.43 | 97.627%, 57/215/221, 1.27 | 100%, 27/102/113, 1.43 |
| new 2 | 42 | 45,670 | 99.94%, 19/114/97, 1.34 | 100%, 28/67/97, 1.14 | 100%, 23/58/75, 1.37 |
| old 3 | 1 | 49,741 | 100%, 15/36/65, 1.09 | 100%, 22/49/80, 0.95 | 100%, 24/50/73, 1.33 |
| new 3 | 1 | 50,281 | 100%, 16/36/71, 1.12 | 100%, 22/70/97, 1.14 | 100%, 23/76/91, 1.36 |

These are a query's µs by thread, at 18,000 and then with faults. Overhead is all but the search, merges and compiler.

| run | overhead | search | clients | coordinator | replica | merges | compiler |
| --- | --- | --- | --- | --- | --- | --- | --- |
| old 1 | 409; 537 | 478; 668 | 157; 168 | 48; 84 | 65; 118 | 203; 130 | 49; 57 |
| new 1 | 469; 578 | 548; 699 | 177; 203 | 59; 84 | 75; 120 | 171; 83 | 64; 68 |
| old 2 | 501; 544 | 572; 680 | 171; 170 | 67; 86 | 85; 119 | 154; 113 | 60; 61 |
| new 2 | 393; 554 | 508; 659 | 169; 196 | 45; 83 | 57; 114 | 182; 69 | 44; 65 |
| old 3 | 355; 484 | 430; 596 | 139; 152 | 42; 74 | 55; 104 | 133; 181 | 43; 62 |
| new 3 | 381; 513 | 455; 602 | 163; 179 | 42; 75 | 55; 108 | 256; 92 | 72; 91 |

The medians of a query's CPU changed by -6%, +1% and -2%. The host moved them by far more than the 3% that the changes may add, so **these runs neither show a breach nor rule out a small one.** In the one quiet pair the changes were +3%, +20% and +2%. Merges and the compiler are three quarters of the 20%. Without them, the pair differs by 6% at 18,000 and by 3% with faults.

One cost is steady: with faults, the threads that serve clients take about 27 µs more, which is 2% of a query, and the builds' ranges do not overlap. The new build reads its sockets every 5 ms, which may be why. That was not traced. The coordinator's thread is unchanged.

## Three times goodput, at `e439575c`

    perf/scripts/overload --build BUILD --cores 2 --docs 100000 --rates 6000,18000 --warm-up 45 --seconds 10 --driver --no-throttling

Goodput is taken as 6,000, from [earlier runs](../floods.md#on-real-processes). No search was partial, and no wait was over 1.1 s.

| run | good at 6,000 | good at 18,000, a second | late searches | p99, ms | late writes | late 429s by the nodes' clocks, with the warm-up |
| --- | --- | --- | --- | --- | --- | --- |
| old 1 | 100% | 7,420 | 119 | 227 | 160 | 1,037 of 128,631 |
| new 1 | 98.742%, with 2 late | 5,700 | 0 | 173 | 0 | 0 of 147,332 |
| old 2 | 100% | 6,470 | 1 | 207 | 14 | 314 of 137,406 |
| new 2 | 99.996% | 5,120 | 0 | 169 | 1 | 2,449 of 158,152 |
| old 3 | 99.865% | 5,160 | 4 | 212 | 163 | 4,530 of 158,341 |
| new 3 | 99.695% | 5,560 | 0 | 206 | 106 | 85 of 150,470 |

In the flood the driver counted no late search of the new build, which served 85 to 95% of 6,000. **That meets the aim for searches in these runs, but not in general:** the earlier runs at 21,000 had late ones, some writes were late here, and the nodes counted late refusals, for which we cannot tell the warm-up from the steps. The new build's median served is 14% under the old one's, though inside its range, and it met 6,000 once where the old one did twice.
