# One slow name look-up stopped the Java client

Case: `java-client-stalls-every-call-while-one-name-is-looked-up`. Found by the clients tester, a model.

**How it showed.** While the name server was silent for one coordinator, calls to all of them took up to 10 s.

**Cause.** Netty's default resolver blocks the thread that owns every socket and timer of the client.

**Fix.** `Host` looks a name up on a thread of its own, one at a time for each coordinator. A read that waits for it is hedged, and a write waits within its timeout.

**Cost.** A short-lived thread for a new connection to a name.

**Test.** `ConnectionPoolTest.aRequestWaitsForASlowNameServerAndTheClientsThreadDoesNot`.
