# A pipelined write landed after its client gave up, and undid a delete

**Found by** the second tester of the HTTP fixes, a model. A coordinator was cut off, so each write in a pipeline waited out its 2 s. A client gave up on a put after 10 s, behind a relay that hid it, and deleted the id elsewhere. When the cut healed the put was stored. So was a bulk with `timeout=2s`. 059159c9 stored neither. The case is `pipelined-write-lands-after-its-client-gave-up-and-undoes-a-delete`, with `--bulk` for the second.

**Cause.** Since [a write's timeout begins with its turn](pipelined-takedowns-get-429-on-an-idle-cluster.md), a pipeline no longer empties within 2 s. A put that lay unread behind it was dated by the socket's latest bytes, which were those of later requests. A bulk has no limit of silence, so nothing bounded it any more.

**Fix.** `Backlog` counts the silence of such a request from when the socket was last emptied. A bulk's `timeout` counts from its arrival again.

**Cost.** A put that comes within 2 s after a stall of its own connection's pipeline is charged with that stall, and may get 429. Pipelined bulks that name a `timeout` use up each other's, as in 059159c9.

**Tests.** In `PipelinedWriteTest`: `laterRequestsDoNotShortenTheSilenceOfAPutThatLiesInTheSocket` and `aBulkIsNotStoredAfterTheTimeoutThatItNames`. `HoldupsTest` has two more on pipelines.
