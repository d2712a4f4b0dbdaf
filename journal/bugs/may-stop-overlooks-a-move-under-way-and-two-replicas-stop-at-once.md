# `may-stop` overlooked a move, and two replicas stopped at once

**Found by** a tester, a model. The case is `may-stop-overlooks-a-move-under-way-and-two-replicas-stop-at-once`.

A move's target and a member of the same rack both got leave. The move then ended, and the shard took no write.

**Cause.** `StopRule` looked only at present seats.

**Fix.** The rule must hold after the move too. The target counts if it stays, since otherwise no member could stop during a long rebalancing. And the leave of a drained node that holds nothing no longer keeps other racks waiting.

**Test.** `RolloutTest`.

**Cost.** One of two such nodes waits.
