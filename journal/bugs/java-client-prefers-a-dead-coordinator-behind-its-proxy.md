# The Java client prefers a dead coordinator behind its proxy

**Found by** the clients' tester, a model. Case: `java-client-prefers-a-dead-coordinator-behind-its-proxy`.

**Cause.** A proxy's 502 counted as a quick, good answer. It ended the call, and the dead coordinator never owed an answer, so it seemed the least busy.

**Fix.** After a 502 or 504 a read goes to another coordinator, and `Readiness` avoids that one until a probe finds it ready. A write is not sent again, since it may have been stored, and its caller gets the proxy's answer as before.

**Cost.** One probe a second for each such coordinator, while the client is in use.

**Tests.** `ClientTest.aReadGoesElsewhereIfAProxySaysThatItsNodeIsDead` and `writesAvoidACoordinatorThatCannotServeUntilItIsReady`.
