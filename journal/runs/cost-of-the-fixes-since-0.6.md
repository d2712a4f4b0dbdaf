# The main job, before and after the fixes since `db8e610e`

**The question.** A first timing gave 9 to 11% more CPU for a query after the fixes, with overlapping ranges. At most 3% is allowed. Was it real?

**The answer.** No. Counted by thread, the work outside ranking and merging rose by 2 to 3%, which is about 1% of a query. The rest was merges, which come in lumps, and the host.

All runs are of six nodes and the driver on one machine of 32 cores, by turns, three times each. Figures are in the order of the runs, and every step was 100% good.

## The first timing

```sh
perf/scripts/steps --docs 500000 --audit 5 unique:25:10:14000,18000 unique+faults:5:20:12000
```

| | `db8e610e` | `a5cf96dc` |
| --- | --- | --- |
| Seconds that the cores waited for the host | 61; 1; 7 | 23; 11; 2 |
| Loading, thousands a second | 38.0; 47.5; 45.9 | 43.1; 46.1; 49.1 |
| 14,000 a second: CPU for a query, ms | 1.19; 1.09; 1.12 | 1.24; 1.24; 1.11 |
| Its p99, ms | 45; 36; 38 | 55; 52; 38 |
| 18,000: CPU for a query, ms | 1.10; 1.00; 1.13 | 1.21; 1.25; 1.08 |
| Its p99, ms | 76; 53; 62 | 77; 90; 54 |
| 12,000 with faults: CPU for a query, ms | 1.39; 1.23; 1.19 | 1.24; 1.34; 1.35 |
| Its p99, ms | 63; 45; 40 | 63; 52; 53 |
| The host's CPU for the whole run, s | 2,608; 2,178; 2,261 | 2,350; 2,375; 2,249 |

Its steps last 10 s and begin 25 s after a load, so one large merge moves a step by a tenth.

## By thread

The steps are longer, and the driver is `db8e610e`'s for both builds. Times are µs of CPU for a query, its writes included.

```sh
perf/scripts/steps --build BUILD --threads --docs 500000 --audit 2 unique:40:25:14000 unique+faults:4:16:12000
```

| | `db8e610e` | `e7934181` | medians |
| --- | --- | --- | --- |
| Seconds that the cores waited for the host | 15; 9; 1 | 93; 11; 2 | |
| Loading, thousands a second | 46.8; 49.2; 51.4 | 42.4; 47.4; 51.0 | |
| **14,000 a second,** in all | 1,030; 1,040; 980 | 1,070; 1,040; 1,070 | +4% |
| Ranking | 430; 430; 398 | 440; 420; 429 | 0% |
| Merges | 127; 147; 127 | 168; 123; 176 | |
| All else, but compiling | 404; 398; 388 | 405; 415; 399 | +1.8% |
| p99, ms | 37; 37; 33 | 41; 36; 38 | |
| **12,000 with faults,** in all | 1,450; 1,360; 1,270 | 1,340; 1,270; 1,300 | −4% |
| Ranking | 681; 651; 614 | 649; 611; 640 | −2% |
| Merges | 198; 145; 92 | 117; 98; 97 | |
| All else, but compiling | 490; 481; 478 | 493; 496; 483 | +2.5% |
| p99, ms | 60; 73; 54 | 50; 48; 65 | |
| The host's CPU for the whole run, s | 2,636; 2,366; 2,247 | 2,457; 2,370; 2,281 | +0.2% |

A merge that falls in one step is missing from the other. Over both steps, merges took 152, 146 and 115 µs before, and 150, 114 and 148 after.

## The profile

JFR's CPU samples of a node that coordinates and holds data, among three on four cores at 1,500 queries a second, put 18 of 4,285 in the methods that the fixes added or whose signatures they changed, and no more than 3 in any. The difference of the sources agrees: a plain search gained a deadline for its analysis, a look at each task's encoded size, and a check of the groups' epochs.

Outside the ranker the profile is flat, and nothing was changed for it.

| of 4,285 samples | | |
| --- | --- | --- |
| Writing answers to sockets | 9% | It is one `writev` for each answer already. |
| Rendering answers | 2.6% | |
| The cache of statistics | 2.3% | Hash lookups that miss the processor's cache |
| Waking other threads | 2% | |
| Parsing searches | 1.4% | |

## Single requests

Three cold nodes and one client, one request at a time, in seconds.

| | `db8e610e` | `a5cf96dc` | medians |
| --- | --- | --- | --- |
| 1,500 takedowns | 6.08; 5.22; 5.40 | 6.12; 5.80; 6.01 | +11% |
| 30,000 takedowns in bulks of 1,000 | 1.79; 1.57; 1.33 | 1.88; 1.81; 1.97 | +20% |
| 1,500 puts with a routing | 5.23; 4.68; 4.30 | 4.55; 4.71; 5.08 | +1% |
| 1,500 puts through an alias of two indices | 3.94; 3.68; 3.26 | 4.96; 5.29; 5.57 | +44% |
| 1,500 `search_box` searches | 3.30; 3.24; 3.26 | 3.57; 3.38; 3.31 | +4% |
| 1,500 searches through a filtered alias | 3.14; 3.17; 3.09 | 3.14; 3.21; 3.06 | 0% |

**A put through such an alias** takes three round trips in place of two. `SpanningAlias` first reads the id in each other lineage, so that a document which was taken down there gets a 410. A put cannot be called back, so the read must end before the change is sent. It could run beside the put's own read of the version, but that would put the alias's rule inside the write protocol, for 1 ms. The cost stays. A bulk pays it once for each 2,000 reads.

**Bulk takedowns** show no hot spot in a profile of 160,000. The methods that the fixes added have 3% of its samples.
