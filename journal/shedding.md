# Shed by Little's law, once a queue stands

[admission-window.md](admission-window.md) has since replaced these rules.

At three times capacity a queue grows by 2 ms every millisecond, so a signal that waits for slow
answers comes after the deadline is lost. The coordinator predicts instead: queries in flight,
divided by the recent rate of finishing. That alone would refuse a harmless burst, so the oldest
query must also have waited with none overtaking it. Costly queries are overtaken at once.

The hard part was the share of its timeout that a query may expect to wait. A refusal counts as a
miss, so refusing after a hiccup costs as much as being late.

| rule | what happened |
| --- | --- |
| A fixed 40% | Up to 0.4% refused in simulation with no fault at all, where queries took 60 ms. |
| 70%, falling as refusals rise | Refusals kept themselves going. With a 30 ms batch window, 41% were refused at a median of 83 ms. |
| 70%, falling with each query that nears the deadline | 2% in that case. But on 300 real machines, one stall ends hundreds of queries at once, and there were 10,491 refusals for 1,260 partial answers. |
| The same, falling with time | No better there. At 999 simulated nodes it refused 0.25% with no fault, at a p99 of 119 ms. |
| The same, from 85% | Kept for a while. The price was that 0.7% of queries were partial in simulated overload, against 0.1% under the second rule. |

**A wrong guess.** A query whose missing shards had been tried on every replica was taken to be
waiting for a dead shard, and left out of the count. That also describes the last live replica of a
copyset with a long queue, so nothing was shed, and queries ran into the deadline instead. It is now
left out only if no live node still has it queued.

## Telling a queue from slowness

That rule could not tell a queue from a cluster that is slow for other reasons. With 300 machines
queries took about 150 ms with a third of the processor time idle, and the cluster served 2,200 a
second whatever was offered. On 15 machines most misses under slow shards were refusals.

| what tightens the share | what happened |
| --- | --- |
| Near misses, as above | Slow shards at 16,800 a second on 15 machines: 87.8% complete. |
| The time of a hop's quickest answers | Blind behind relays, where some leaf is always quick. In simulated overload on 999 nodes the median was 233 ms, and 17% were good where a third should be. Never committed. |
| The time to cover 80% of a round's shards, and slow queries as well | Slow shards in three runs: 94.7%, 98.1% and 97.0%, with the cheaper hedges of [hedging.md](hedging.md). In the second, 124 of 6,331 misses were refusals. But on 300 machines one overloaded copyset made 45% of the answers partial, and the rule saw nothing. |
| That, or queries that use 62% of their time whatever the cause | Kept. In the same situation 10% were partial, though routing had been mended too. |

The loose limit also had to allow for chance. A coordinator with 208 queries a second has 25 in
flight, give or take 5, so 85% of what it can drain was often passed with no queue at all. It now
allows the whole timeout and three standard deviations.

We did not ask the leaves for their queueing time, as we had planned. The time to the bulk of the
shards also holds the queues in sockets, loops and relays, and needs no message.
