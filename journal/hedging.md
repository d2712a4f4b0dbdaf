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

## Answers that overlap

A node's answer is merged over its shards, so it cannot be split if a hedge has answered some of
them. We considered keeping the hits of the new shards down to the point where they are still
exact. That cannot work for counts or facets, and overlaps are rare, so the answer is dropped and
its other shards are asked for again.
