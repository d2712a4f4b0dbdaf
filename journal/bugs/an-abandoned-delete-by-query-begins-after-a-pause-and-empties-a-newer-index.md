# An abandoned job begins after a pause, and empties a newer index

**Found by** an outside tester, a model (case `an-abandoned-delete-by-query-begins-after-a-pause-and-empties-a-newer-index`). A client gave up on a paused node, ran its job elsewhere and loaded new documents. The node woke and removed all 40. A reindex undid a redaction in the same way.

**Cause.** A job never asked whether its client was there, or how old its request was.

**Fix.** `Indices.withConfirmed` asks both, as a write does. `JobMandate` asks again once the first write has its stamp. A pause in the middle of a job does the same harm, so one of 9 s makes it ask again, and one of 20 s ends it. The first version asked before every step up to the first write, which would have used up the few probes that a pipelining client can be sent.

**Test.** `OvertakenJobsTest.whatAClientAbandonedAtAPausedNodeChangesNothing`, and `JobMandateTest`.
