# One slow node emptied most answers at a low rate

**Found by** the history tester, a model. At under two queries a second, eight answers in nine had no hits once the saved hedges were spent.

**Cause.** A slow node was avoided for 0.5 s, so at a low rate it was tried more often than the budget earned hedges. A hedge that was refused did not
mark the node at all.

**Fix.** Each peer has an account of a quarter of its copyset's budget (`HedgeBudget`). It pays for every shard that the peer is overdue with while a
fellow has room, whether or not a hedge is allowed. An overdrawn peer is avoided until the copyset's work has paid the debt. The review proposed a
longer avoidance, but any length in seconds fails at some lower rate. A debt that queries pay holds at every rate.

**Cost.** A node that is well again waits for up to 400 of an asker's queries before it gets its share. `SlowReplicaGridTest` holds the rule over
rates, shares, delays, costs and relays.

**Test.** `SlowReplicaTest.aSlowNodeCostsNoAnswerAtALowRate`, in simulated time.
