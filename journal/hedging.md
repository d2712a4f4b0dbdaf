# Hedge a shard against its own query, and keep rerouting apart

With 1,000 shards, a search that is slow 1% of the time makes every query slow, and a stopped rack
makes a third of all requests silent. One timer cannot serve both.

Simulated with the real cores: 30 nodes in 3 racks at 60% of goodput (1,772 queries a second),
commit `d67f43f`, `LoadStudy#hedging -Dnodes=30 -Dracks=3 -DshardMicros=20`. Shedding is on in
every row, so a melt-down shows as refusals.

| policy | slow shards: complete in time | hedges | rack stopped: complete in time | hedges | busiest second |
| --- | --- | --- | --- | --- | --- |
| No hedging | 0% | 0% | 47.5% | 0% | 103% |
| After a fixed 10 ms, no budget | 71.2% | 38% | 69.3% | 54% | 165% |
| After a fixed 50 ms, no budget | 63.5% | 1.0% | 65.6% | 8.9% | 105% |
| Adaptive, within 5%, with blind routing | 99.1% | 4.4% | 48.4% | 2.6% | 104% |
| That, and routing around silent and busy nodes | 100% | 2.3% | 99.4% | 1.6% | 105% |

A short fixed delay feeds on itself: hedges lengthen the queues, which causes more hedges. A long
one takes too much of the deadline when two or three rounds are needed. A budget alone cannot stand
in for a rack. The last row's 99.4% was refusals as the rack stopped, and became 99.9% with the
changes in [shedding.md](shedding.md).

## What we got wrong

- **Latency as the measure of load.** It arrives a queue's length too late. At 105% of the goodput
  of that time, 91.6% of answers were good with a p99 of 221 ms. Weighing a node by its outstanding
  attempts gave 100% and 74 to 87 ms.
- **Counting costly queries as backlog,** and hedging a relay that held a whole query. With 1% of
  queries huge, only 92% of the others were good.
- **Three tries are enough.** One query in 1,000 has a shard that is slow on all three replicas. The
  slow-shard row stood at 99.80% until a replica could be asked twice.
- **A node that answers pings has the request.** The fault simulation lost a message to a live node,
  and the query was never hedged, because it looked costly. Askers now probe. It then found a live
  node with stuck search threads that held too many shards for the others to set a pace.
- **Slow shards add 1% of work.** They add 1% of shard searches, but on 30 real machines 60% more
  messages, and a hedge of 5 shards costs about 50 µs against 120 µs for 500. Letting hedges and
  cancels share messages did not bring that row within its bound there.

## What slow shards cost

One pass ranks all of a node's shards, and on small shards a pass over 2 costs nearly as much as one
over 200: both are cache misses in the same dictionaries. With 1% of shard searches slow, a query on
15 machines makes 6 passes, 5 more for the slow shards themselves, and 7 for their hedges. One node
at 16,800 queries a second, at `6d5c212`:

| | no fault | slow shards |
| --- | --- | --- |
| searching, share of a core | 36% | 102% |
| collecting garbage | 2% | 14% |
| requests sent a second | 628 | 1,992 |

Hedges now carry the floor, and wait for the next batch so as to share its messages. A cancelled
order lets go of its query, which each slow search had kept alive through several collections.

We did not make the injected fault cheaper, though it searches the slow shards in a pass of their
own. Keeping a slow shard from holding back its neighbours would cost a real node the same.

The first three seconds of the fault had 77% of the misses, as code that had never seen a partial
answer was compiled anew. `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` compiles those paths
from the start. The row rose from 94.7% to 98.1% and 97.0% with it, but the same nodes then missed
28,000 queries a second without the fault, which they had met. Other changes went with it and the host
was noisy, so it proves little either way, and the flags are not set.

## Making them cheaper

Three changes cut the work. **They did not move the row on one machine,** and the figures for 15
machines above are from before them.

| change | why |
| --- | --- |
| A job's later pieces get the floor of its first (`e401b0b`) | A slow piece found, fetched and held a whole list of losing hits. It now holds 5 on average. A piece that starts on another thread before the first ends still gets no floor. |
| Scans leap over unwanted shards (`f29ce18`) | Surveys of all but a few shards scanned each list, which was 22% of the searching. |
| A batch goes round stragglers, and hedges go with it (`c392a0c`, `967322f`) | Each hedge raised its node's backlog and so sent the next elsewhere, until every batch cost a message to every node. |

Simulated, on 15 nodes at 16,800 queries a second. A query takes 1.0 messages with no fault.

| | messages a query | p99 ms | p50 and p99 if a node also stalls for 30 ms in every 50 |
| --- | --- | --- | --- |
| before | 3.4 | 53 | 41, 72 |
| `c392a0c` | 1.8 | 54 | 50, 92 |
| `967322f`. Kept, as a message costs real nodes four times what it does here. | 1.8 | 55 | 45, 88 |

Measured on six nodes that share ten cores of a busy machine, with 200,000 documents in 1,000
shards. Each run is a restart, 70 s without the fault, and 25 s of `bench run --rate 3000 --writes 8
--fault slow-shards`. The two builds took turns. Cores are those that the fault added, in all nodes.

| | complete in time | p99 ms | cores, searching | cores, sockets and leaf loops |
| --- | --- | --- | --- | --- |
| `967322f` without the three | 99.875%, 99.957%, 100% | 164, 140, 68 | 0.73, 0.67, 0.57 | 0.60, 0.54, 0.53 |
| `967322f` | 99.973%, 99.960%, 99.966% | 144, 144, 145 | 0.62, 0.69, 0.50 | 0.37, 0.41, 0.26 |

Wrong guesses:

- **A floor makes a small pass nearly free.** On three nodes with 200 shards, searching took 2.0 to
  2.2 cores with the changes or without, against 1.1 with no fault. Look-ups, compiling the query
  and first cache misses are what a small pass costs.
- **A node with no stragglers is a good one.** So is one that has answered nothing. On those three
  nodes `c392a0c` gave 98.9%, 98.6% and 99.1%, against 100%, 100% and 97.4% before it, with all
  misses in the first five seconds. The simulation then showed stalled nodes drawing the batches.
  The three nodes were not measured again with `967322f`.
- **Rehearsing hedges at start-up would mend the first seconds.** Hedging does throw compiled code
  away, but so does the injector: its empty list of faults is compiled into every send, receive and
  log write, and its jobs are a second class in every search. The same methods would be compiled
  again anyway, so we built no rehearsal. The ranker's warm-up does now use floors and scattered
  shards.

## Few nodes with costly shards

With 48 nodes and 160 µs a shard, the dearest queries needed 195 ms of one thread, and simulated
goodput was 140 of a possible 600. Leaves now report their time for a shard, and where an average job
would pass 5 ms the router deals each copyset's shards among all three replicas.

| how shards are dealt | goodput | lag | rack and pauses |
| --- | --- | --- | --- |
| evenly within each copyset | 506 | 98.6% | 96.9% |
| one from each copyset in turn, and a replica that keeps declining is left alone for longer | 497 | 100% | 96.9% |
| and fewer to a slower replica | 413 | 100% | 99.4% |
| and fewer only to one that takes twice the mean. Kept. | 516 | 100% | 99.1% |

The third row passed every test, but only because the tests run at 60% of a goodput that it had
lowered: all dispatchers fled the same nodes at once.

## Answers that overlap

A node's answer is merged over its shards, so it cannot be split if a hedge has answered some of
them. We considered keeping the hits of the new shards down to the point where they are still
exact. That cannot work for counts or facets, and overlaps are rare, so the answer is dropped and
its other shards are asked for again.

## Where this design ended: faults on one machine

Six nodes and 1 million documents, as in the goodput runs, with the driver on the same 32 cores. Commit `18f5902`,
in three runs, each at 60% of the goodput found just before on another such cluster: 15,650, 13,240 and 14,800.

```sh
bin/quillstone bench faults --dir D --goodput N --row none,slow-shards,huge-queries,overload
```

| fault | complete in time | must | p99 ms | slowest, ms | also |
| --- | --- | --- | --- | --- | --- |
| none | 100% in each | 99.99% | 20, 18, 18 | 53, 52, 43 | hedges 0.35% at most |
| slow shards | **95.6, 97.9, 98.2%** | 99.8% | **227, 226, 218** | **285, 301, 299** | hedges 3.6% at most |
| huge queries | 100% in each | 99.9% | 61, 40, 44 | 189, 99, 103 | the huge ones within 241 ms |
| overload, as a share of goodput | **66**, 108, 86% | 80% | 774, 510, 967 | **1,565, 1,020, 2,097** | normal after 1 s |

In overload the driver competes with the nodes for the cores. We did not separate its lateness from theirs.

[ticks.md](ticks.md) describes what replaced it.
