# Health was green while a starting coordinator refused requests

**Found by** a tester, a model, as a lead: requests were refused for a while after a restart of the whole cluster. The fixer of health, a model, showed it on four processes.

**How it showed.** A coordinator of one core without the data role answered every put with 503 for 13 s after health had turned green.

**Cause.** It joins and sends heartbeats while it warms up. Only a data node said that it was still cold.

**Fix.** A coordinator reports a yellow problem until it takes requests.

**What was not changed.** A coordinator that is down, or has sent no heartbeat yet, leaves health green. Its `GET /` still gives 503 during the rehearsal that follows, while requests are served. On nodes with every role, a restart of the whole cluster showed nothing else.

**Cost.** Green comes as late as the last coordinator's warm-up ends.

**Test.** `StartingCoordinatorTest`.
