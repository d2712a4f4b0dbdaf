# A relay on a slow link was never hedged or avoided

**Found by** the service tester, a model. With one of three relays 100 ms away, 2% of the answers covered no shard.

**Cause.** A relay's attempt was never overdue, since it hedges for itself. Only silence moved its work, and its late replies kept it from being
silent.

**Open.** Its test is marked as a known bug.

**Test.** `SlowReplicaTest.aRelayOnASlowLinkIsHedged`, in simulated time.
