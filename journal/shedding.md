# Shed by Little's law, once a queue stands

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
| The same, from 85% | Kept. The price is that 0.7% of queries are partial in simulated overload, against 0.1% under the second rule. |

**A wrong guess.** A query whose missing shards had been tried on every replica was taken to be
waiting for a dead shard, and left out of the count. That also describes the last live replica of a
copyset with a long queue, so nothing was shed, and queries ran into the deadline instead. It is now
left out only if no live node still has it queued.

**What is still wrong.** The rule cannot tell a queue from a cluster that is slow for other reasons.
With 300 machines sending too many messages, queries took about 150 ms with a third of the processor
time idle, and the cluster served 2,200 a second whatever was offered. A signal of queueing time
from the leaves would separate the two.
