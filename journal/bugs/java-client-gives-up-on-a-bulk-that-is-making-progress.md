# The Java client gave up on a bulk that was making progress

Found by a model that listed the manual's promises. It has no script of its own.

**How it showed.** By reading: the cluster goes on with a bulk for up to 30 minutes, and sends spaces so that its client waits. `Client.bulk` hung up after 30 s all the same,
which stopped the bulk halfway and left the outcome of every action unknown.

**Cause.** A call's timeout counted from its start, whatever had come since.

**Fix.** For `bulk`, the 30 s start again whenever some of the answer comes. A longer fixed timeout would have kept the caller at a stopped coordinator for as long.
A `Request` of the caller's own keeps its limit. `load` was not affected, since its bulks name a `timeout` of 20 s.

**Cost.** None.

**Tests.** `ClientTest.aBulkOutlastsItsTimeoutWhileTheClusterSendsSpaces` and `aBulkIsGivenUpOnceItsAnswerFallsSilent`.
