# The Java client keeps sending a third of its writes to a cut-off coordinator

**Found by** the clients' tester, a model. Case: `java-client-keeps-sending-a-third-of-its-writes-to-a-cut-off-coordinator`.

**Cause.** Only reads were held against a coordinator, and a bulk's items were not looked at.

**Fix.** A second write in a row with a status of 500 or more, of its own or of an item, brings a probe of `GET /`. If that gives 503, `Readiness` avoids the coordinator until a later probe succeeds.

**Rejected.** To avoid it at the write's own 503. A shard without a majority gives that at every coordinator, and reads would then have nowhere to hedge.

**Cost.** The answer to each write is scanned once for such a status.

**Test.** `ClientTest.writesAvoidACoordinatorThatCannotServeUntilItIsReady`.
