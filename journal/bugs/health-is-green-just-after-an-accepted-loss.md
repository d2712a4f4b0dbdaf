# Health was green just after an accepted loss

**Found by** an outside tester, a model, who saw it once while all data nodes were restarting. It was shown again in simulated time only.

**Cause.** Every node that had joined exits when it hears of the loss. Its last heartbeat still had its seat's boot number, so the seat passed for serving until the node had been silent for long enough.

**Fix.** A heartbeat from an earlier era makes no seat serve. It costs nothing.

**Test.** `ControllerTest.noReplicaPassesForServingJustAfterAnAcceptedLoss`, which failed first.
