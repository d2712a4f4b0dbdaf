# Goodput and faults on separate machines

Runs up to `e0c97ec2`, as they were recorded. [The manual](../../docs/performance.md) has the latest figures.

How a cluster of many machines holds its deadline. Bold figures miss their target.

| goodput, queries a second | with slow shards and pauses | target | with no fault |
| --- | --- | --- | --- |
| 27 machines of 6 cores, 20 million documents | **8,500** | 25,000 | 11,000 |
| 300 machines of one core, 5 million documents | **11,000,** held for only 25 s | 25,000 | not run |
| 102 machines of 4 cores, 200 million documents | **4,000,** held for only 21 s | 12,000 | not run |

The first two stay over 99% complete with a rack stopped. No answer was stale.
**Searches have not been served by 1,000 nodes.** [The journal](../real-machines.md) says what limits the first.

## Method

Virtual machines (AMD EPYC), whose traffic goes through tunnels on their own cores. Their speeds differ by up to a factor of two.
There are 1,000 shards of 3 replicas, and the mix is *unique* with 24 writes per 100 queries. Each figure is one run of 60 s, unless it says otherwise.
Rates were tried in steps of a fifth to a third, so goodput may be somewhat higher than is given.

```sh
quillstone cluster plan --hosts hosts.txt --out conf --data /srv/quillstone --shards 1000 --insecure --set faults=true
quillstone node --config conf/NAME.properties                       # on each host
quillstone bench load --url $URLS --driver 1/4 --docs 20000000      # and 2/4 to 4/4, as below
quillstone bench pause --node NAME=PID --for 140s                   # on each host
quillstone bench run --url $URLS --driver 1/4 --start-at $T --audit 0 --rate 7000,8500 --duration 60s \
  --fault slow-shards,pauses --hosts-pause --json 1.json
quillstone bench pause --url $URLS --start-at $T2 --node NAME=PID --row rack,rack-and-pauses,overload     # on each host
quillstone bench faults --url $URLS --driver 1/4 --start-at $T2 --audit 0 --goodput 10500 --row rack,rack-and-pauses,overload --json 1.json
quillstone bench merge 1.json 2.json 3.json 4.json
```

Every answer is checked against its own driver's acknowledged writes. **No answer on the 27 machines was audited against exhaustive search.**
The drivers use our client, which hedges between coordinators, and in overload [refuses searches itself](../../docs/operations/overload.md).

*One node at a time* is one run of 120 s with five faults of 20 s: a data node 1 s late on every search, one stopped, one with a disk stalled for reads too,
one cut off, and the controllers' leader stopped. They are [injected](../../docs/guides/api.md#injected-faults), or made with `kill -STOP`. The rack's rows and overload last 30 s.

## 27 machines of 6 cores

Commit `8e766c9` with the default settings, in 9 racks. Beside the data nodes are 6 coordinators of 4 cores, 3 controllers of 2, and 4 drivers of 5.
They loaded 163,000 documents a second.

| fault | queries a second | complete in time | must | p50 and p99, ms | slowest, ms | write p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| none | 11,000 | 99.93% | 99.9% | 59, 136 | **254** | **60** |
| slow shards and pauses | 8,500 | 99.93% | 99.9% | 68, 149 | **261** | 69 |
| one node at a time | 6,300 | 99.99% | 99.9% | 31, 69 | 246 | 49 |
| rack | 6,300 | 99.99% | 99.5% | 33, 71 | 236 | 60 |
| rack and pauses | 6,300 | 99.18% | 98% | 35, 168 | **6,324** | 791 |

Goodput under faults is **77%** of the clean figure, against a target of 80%. Nearly all misses at goodput are pasted paragraphs, of which 7% miss.
The stopped rack added 3% to the shard searches. With pauses too, nearly all of the first driver's misses fell in one second, in which a controller and a coordinator were also paused.

| offered for 30 s | complete in time, a second | partial | slowest, ms |
| --- | --- | --- | --- |
| 31,500 | 13,700 | 0.04% | 233 |
| 105,000 | **7,800** | 0.05% | **7,307** |

At 105,000 the drivers themselves fell up to 4.5 s behind, so that row does not show what the cluster can do.

## 300 machines of one core

5 million documents, run by [`perf/scripts/many-hosts`](../../docs/internals/bench.md#many-hosts) with `--copysets 1`, in 10 racks and without TLS.
Beside the data nodes are 12 coordinators of 4 cores, 24 relays of 3 with `cell-leaves=17`, 3 controllers of 2, and 8 drivers with 27 cores in all.
`22be09b2` loaded 130,000 documents a second. The hosts kept its data nodes waiting for 3% of the time, and the worst machine for half of it.
Each row is one step of 25 s with slow shards and pauses.

| queries a second | complete in time | p50 and p99, ms | slowest, ms | write p99, ms |
| --- | --- | --- | --- | --- |
| 8,000, twice | 99.998%; 100% | 46, 108 | **389** | 71 |
| 11,000 | 99.96% | 51, 136 | **391** | 119 |
| 14,000 | **99.75%** | 58, 154 | **391** | 132 |
| 17,000 | 99.94% | 63, 145 | **434** | 90 |
| 21,000 | **89.3%** | 77, 222 | **623** | 168 |
| 25,000, twice | **85.3%; 76.6%** | 88, 214 | **614** | 118 |

With 48 relays, 17,000 was **98.7%** good. From 21,000 up, 2 to 13% of the writes were refused too. 3.8 million answers were checked and none was wrong, but none was audited.
[The journal](../one-core-machines.md) says what limits this cluster.

The other faults were last run at `634736a7` with the routing of `6a8e5744`, with 20 relays, on older and busier machines, at 10,000 queries a second:

| fault | seconds | complete in time | must | p50 and p99, ms | slowest, ms | write p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| rack | 30 | 99.88% | 99.5% | 60, 154 | **352** | 128 |
| lag | 42 | 99.91% | 99.9% | 64, 157 | **297** | 124 |
| stalls and cuts | 60 | 99.91% | 99.9% | 65, 157 | **317** | 113 |
| two killed | 60 | **99.70%** | 99.9% | 67, 171 | **299** | 127 |

The stopped rack added 5% to the shard searches. No answer was wrong, and 120 were audited.

## 300 machines of one core, again

`e0c97ec2`, in the same layout but with 30 relays: 471 cores in all. It loaded 114,000 documents a second. The hosts took 2% of a leaf's time on average, and up to 44% of a relay's.
These steps of 25 s had slow shards and pauses. The first began 100 s after the load, and the last two came a minute after the others.

| queries a second | complete in time | p50 and p99, ms | slowest, ms | write p99, ms |
| --- | --- | --- | --- | --- |
| 11,000 | **89.6%** | 63, 206 | **500** | 103 |
| 14,000 | **93.9%** | 67, 206 | **532** | 97 |
| 17,000 | **96.9%** | 67, 205 | **492** | 99 |
| 21,000 | **91.7%** | 76, 214 | **510** | 153 |
| 25,000 | **81.8%** | 82, 213 | **578** | 172 |
| 17,000 | **99.67%** | 63, 156 | **436** | 102 |
| 25,000 | **84.1%** | 77, 213 | **463** | 201 |

The rows of `bench faults` followed at 14,000 a second. Coordinators and relays still had the build of [a trial](../one-core-machines.md#three-hundred-with-the-mended-window), with its settings off.

| fault | seconds | complete in time | p50 and p99, ms | slowest, ms | write p99, ms |
| --- | --- | --- | --- | --- | --- |
| slow shards and pauses | 180 | 99.92% | 56, 138 | **461** | 94 |
| rack | 30 | 100% | 41, 101 | 236 | 87 |
| lag | 42 | 100% | 42, 93 | 181 | 77 |
| stalls and cuts | 60 | 99.999% | 43, 99 | 237 | 71 |
| two killed | 60 | 99.99% | 44, 107 | 240 | 94 |

With the rack stopped, the busiest second had **11%** more shard searches, and **1.3%** of the writes were refused. 9.3 million answers were checked and 120 audited, and none was wrong.

## 300 machines of two cores

`f2d4f319`, with 14 coordinators of 4 cores, 36 relays of 3, and the same controllers and drivers: 797 cores in all, of the older generation. It loaded 228,000 documents a second.
The hosts took 4% of a leaf's time on average and up to 60%, 7% of a relay's and up to 63%, and 10% of a coordinator's and up to 33%.
The first three rows are steps of 22 s. For the others, coordinators and drivers also had the change of `2dd5fd04`, and two replicas of one copyset had been restarted a minute before.

| fault | queries a second | complete in time | p50 and p99, ms | slowest, ms | write p99, ms |
| --- | --- | --- | --- | --- | --- |
| slow shards and pauses | 10,000 | **99.89%** | 60, 153 | **410** | 134 |
| | 18,000 | **99.71%** | 71, 179 | **631** | 217 |
| | 25,000 | **87.5%** | 77, 220 | **655** | 211 |
| the same, for 180 s | 25,000 | **89.8%** | 87, 226 | **1,130** | **254** |
| rack | 25,000 | **92.8%** | 69, 227 | **516** | **276** |
| lag | 25,000 | **89.4%** | 71, 226 | **532** | **251** |
| stalls and cuts | 25,000 | **99.69%** | 62, 186 | **545** | 220 |
| two killed | 25,000 | **99.66%** | 64, 187 | **475** | 214 |

In the 180 s, 9% of the writes were refused. The stopped rack added 10% to the shard searches. 11.7 million answers were checked and 116 audited, and none was wrong.

## A tenth of the archive

200 million documents in 100 shards, on 102 machines of 4 cores and 16 GB, with `--copysets 1`, in 10 racks and without TLS.
Beside them are 10 coordinators of 4 cores, 3 controllers of 2 and 4 drivers of 4. The data nodes ran `394a42e0`, and the coordinators `817decd1`.
There are 5 writes for every 100 queries. The hosts kept the data nodes waiting for 9% of the time, and the worst for over half of it.
Each row is one step with slow shards and pauses, of 21 s, or 12 s for *pages*.

| mix | queries a second | complete in time | p50 and p99, ms | slowest, ms | write p99, ms |
| --- | --- | --- | --- | --- | --- |
| *unique* | 4,000 | 99.93% | 49, 149 | **297** | 154 |
| | 5,000 | **99.73%** | 50, 152 | **299** | 152 |
| | 6,000 | **97.6%** | 56, 170 | **412** | 148 |
| | 8,000 | **86.7%** | 69, 179 | **422** | 144 |
| | 12,000 | **71.0%** | 80, 179 | **270** | 147 |
| *pages* | 200 | **98.9%** | 65, 209 | **332** | 70 |
| | 400 | **97.7%** | 67, 223 | **348** | **455** |

- The load took 18 minutes, with a loader and a coordinator on each data machine. One starved machine was replaced during it. No machine used more than 16.5 GB of disk or 14.9 GB of memory.
- A node that returned with an empty disk served its 13 GB again after 153 s, which is **86 MB a second** against a target of 100. Meanwhile 99.97% of 4,000 queries a second were good, with no other fault.
- 2 million answers were checked and none was wrong, but none was audited.

[Sizing](../../docs/operations/sizing.md) goes on from these figures.

## 999 nodes on 300 machines

With three or four data nodes on each core, 1,028 nodes were green 56 s after their start. **They could not serve searches:** 0.2% were complete in time at 500 a second.

## Simulated

The real coordinators, relays and leaves run on simulated time. Processors are queues, a message
costs 20 µs, and there are no writes. `DeadlineUnderFaultsTest` holds every row to its target in
each build, on 12 nodes and on 48 behind relays. Its queries send no pilots.

```sh
bin/test 'LoadStudy#faults' -Dnodes=999 -DshardMicros=170 -Dgoodput=8333 -Dseconds=6 -Xmx20g -Drelays=true
```

The other studies are `relays`, `ticks` and `placement`. They also take `-Dracks`,
`-DmessageMicros`, `-Drelays` and `-Dseed`. Without `-Dgoodput`, it is found first.
