# Runs of the promise checker

Runs up to `e0c97ec2`, as they were recorded. [The manual](../../docs/internals/checker.md) describes the checks and the faults.

## Results

These runs shared 16 cores of one busy machine, once each. All had `--rate 300`, and `--keys 8192 --heap 512m` unless the row differs.
The first three went through all the faults between them, but disk errors and late requests. The run with 65,536 keys has enough for a table of common words.

| commit | command | `--faults` | answers checked | searches; `GET`s; writes | **violations** |
| --- | --- | --- | --- | --- | --- |
| 1cf032d | `bin/check-promises local --seconds 480 --seed 21` | The 13 of disks, cold starts, backup and rebuilding | 183,823 | 115,490; 18,783; 49,550 | **0** |
| 1cf032d | `bin/check-promises local --seconds 70 --seed 21` | `stall_disk,stall_leader,bulk_load` | 53,943 | 22,030; 10,332; 21,581 | **0** |
| 1cf032d | `bin/check-promises local --seconds 480 --seed 22 --relays 3` | The other 23 | 233,171 | 145,066; 26,032; 62,073 | **0** |
| 1cf032d | `verify/checker/with-patches wide --seconds 120 --seed 23` | `slow_shards,stale_left_alone,short_pauses,random_cuts,lag_rack,kill_node` | 73,845 | 36,797; 11,614; 25,434 | **0** |
| 1cf032d | `bin/check-promises local --seconds 300 --seed 24 --relays 3 --keys 65536 --heap 768m` | 13, of processes, the network, an old disk and overload | 382,236 | 127,665; 81,627; 172,944 | **0** |
| 1cf032d | `verify/checker/with-patches text-round,small-dictionaries --seconds 300 --seed 25` | The six of `wide`, and `old_disk,damaged_segments,kill_cluster,rebuild_lost_node` | 121,794 | 70,024; 15,041; 36,729 | **0** |
| ca11aa5 | `bin/check-promises local --seconds 90 --seed 28` | `kill_leader,empty_leader,stale_without_controllers,kill_cluster` | 63,983 | 27,353; 10,919; 25,711 | **0** |
| ca11aa5 | `bin/check-promises local --seconds 90 --seed 29 --relays 3` | The same | 67,156 | 29,734; 11,166; 26,256 | **0** |
| 08c27c5 | `bin/check-promises local --seconds 300 --seed 41 --nodes 5 --keys 4096`, on 7 cores | Not given | 119,059 | 77,944; 10,938; 30,177 | **0** |
| 08c27c5 | `bin/check-promises local --seconds 240 --seed 42 --nodes 5 --keys 4096 --relays 3`, on 7 cores | Not given | 91,365 | 56,741; 9,082; 25,542 | **0** |

The longer runs below are of commit 20af8d2, once each. They predate the present index, query path and rules of erasure.

| | one machine | 30 virtual machines |
| --- | --- | --- |
| command | `local --seconds 1320 --rate 300 --keys 8192 --heap 512m`, plain and with the patch `wide` (seed 2) | `remote --rate 2600 --keys 65536 --overload` on three machines of 6 cores (seeds 0 to 2), for 18 minutes |
| cluster | 6 nodes and then 7, 60 shards | 27 machines of 4 cores in 3 racks, 1,000 shards, `erase-within-seconds=240`, `repair-after-seconds=90`. Relays and the pilot are off at this size. |
| answers checked | 510,032 plain, and 403,811 wide | 12,252,048 |
| searches, with their hits | 595,582; 3,172,173 | 8,568,312; 52,705,062 |
| `GET`s; writes; whole lists of takedowns | 87,717; 230,544; 780 | 1,078,548; 2,605,188; 1,065 |
| **violations** | **0** | **0** |

Both runs on one machine went through every fault but the bulk load, the other cluster's node, disk errors and late requests. The 27 nodes went through these, and none
exited by itself:

- Power loss, which drops what was not synced: of a data node, a controller, a rack, and twice of all,
  once with capped disks and a rack that returned 30 s late.
- Partitions: of each controller, of a rack in one direction, and of all racks from each other. Loss,
  delay, duplication and reordering between two racks. A paused rack, and a restart with SIGTERM.
- Disks capped at 10 to 50 operations a second, a full disk, and an old disk whose one peer had been
  cut off while the other was paused.
- A data node and a controller destroyed, and replaced by empty machines.
- One rack's clocks 2 hours ahead and another's 3 hours behind, from the third minute. The first then
  jumped back 5 hours.

The checker sends no writes during a restore. [Separate trials](../independent-checker.md#writes-during-a-restore)
at 184f2fc lost none to a restore that was finished. The [simulation](../../docs/internals/simulation.md) writes during restores, and tries to end them early.

### Service meanwhile

The runs on one machine shared 8 cores with each other and with builds, and were starved. Outside
overloads 77% (plain) and 51% (wide) of searches were complete and on time, and between faults 89% and
58%. They show safety and progress, and nothing of speed.

The 27 nodes were offered 7,800 searches a second over the checker's 196,608 small ids, which took about
half of their CPU. Their processors may differ twofold. These figures include requests to faulted
coordinators, and a range is of 5 s windows.

| | searches complete and on time |
| --- | --- |
| The whole run, without the overloads | 94.1%. 3.3% were partial, and 2.6% failed. 0.30% came late, and 0.29% by their own `took`. |
| Between faults | 99.99% to 100% |
| A controller cut off or destroyed; one disk capped or full; a lossy link | 99.5% to 100% |
| A data node without power | 99.7%, and 97.8% as it started |
| A data node destroyed, until its machine was replaced | 97.7% to 98.4% |
| A rack paused or without power | 79% at worst |
| A rack cut off in one direction | 66% to 69% |
| All racks apart, or one cut off while another is paused | None, and 100% again within 5 s of the end |
| Power loss of all | 99.9% again 12 s after the restart. With a rack late, 80% at best until it was back. |
| A flood of costly searches, for 8 s | 71% |
| Up to 20 times the rate, for 8 s | 18%. 24% came late, and 0.9% by their own `took`. |

## What it catches

`verify/checker/catch-mutant NAME [OPTION...]` builds Quillstone with patches of `verify/checker/patches` or
[the simulation](../../docs/internals/simulation.md), and expects a violation. Each row is one run with `--keys 4096`. The first three are of
commits up to 967322f at `--rate` 200 or 300, the last six, unless they name one, of 48b6e61 to 1cf032d at 300, and the rest of about e752ac1 at 500.

| patch | `--seconds`, `--faults` | violations | mostly |
| --- | --- | --- | --- |
| `unproven-replica-is-searched` (no freshness proof) | 30 | 1,293 | `FINDS_NEW_VERSION`, `FRESH_SEARCH` |
| `wide,floor-drops-ties` | 30, `slow_shards` | 10 | `FINDS_NEW_VERSION` |
| `write-waits-for-all` | 10, `kill_node` | 1 | `PROGRESS` |
| `marks-are-ignored` | 25 | 1,636 | `FRESH_SEARCH` |
| `no-marks` | 25 | 1,729 | `FRESH_SEARCH` |
| `peer-proof-is-skipped` | 25, `stale_without_controllers,isolate` | 714 | `FRESH_SEARCH` |
| `restart-needs-no-witness` | 30, `old_disk_outvotes` | 171 | `FRESH_SEARCH` |
| `get-reads-one-replica` | 25 | 14 | `LINEARIZABLE_GET` |
| `refusal-after-store` | 30, `stale_without_controllers,random_cuts` | 1,069 | `REFUSED_NEVER_WRITTEN` |
| `plain-write-drops-external` | 10 | 410 | `FRESH_SEARCH` |
| `takedown-can-be-overwritten` | 30, `stale_left_alone,short_pauses` | 98 | `TAKEDOWN_FOR_EVER` |
| `missing-shard-counts-as-covered` | 10 | 2,112 | `FINDS_NEW_VERSION` |
| `former-holders-are-ignored` | 10, `rebuild_lost_node` | 15 | `ERASURE` |
| `guess-is-not-checked`, with `--relays 3` | 20, `slow_shards` | 2 | `FINDS_NEW_VERSION` |
| `masks-are-not-restored` | 60, `kill_node,kill_cluster,rolling_restart` | 13,107 | `COUNTS_AND_FACETS`, `FRESH_SEARCH` |
| `merge-keeps-erased-text`, with `--nodes 3`, at c8a4645 | 10, `slow_shards` | 214 | `ERASURE` |
| `no-young-table,remembered-hit-ignores-masks`, with `--nodes 3`, at 6d7bd46b | 20, `slow_shards` | 86 | `EXACT_HITS`, `FRESH_SEARCH` |
| `text-round,text-of-another-version` | 30, `slow_shards` | 23 | `EXACT_HITS`, `EXTERNAL_VERSIONS` |

`--faults failed_fsyncs --nodes 3 --keys 4096 --rate 100 --seconds 5` catches the release f9b1651, whose replicas then give up every shard (`PROGRESS`). 3422079d passes. Each is one run.
