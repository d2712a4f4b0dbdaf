# A steady pipeline got 429 for every put and delete after 9 s

Case: `steady-pipeline-gets-429-for-every-put-and-delete-after-9-s`. Found by the tester of the clients, a model. It came with `7a375d55`.

**How it showed.** On an idle cluster, a connection kept 70 to 120 writes in flight and sent one more for each answer. From second 9 on, all were refused for having waited too long. None had waited 2 s.

**Cause.** A request that lay unread is [dated from when its socket was last emptied](pipelined-write-lands-after-its-client-gave-up-and-undoes-a-delete.md). A node reads 32 requests ahead, so such a client's socket never was.

**Fix.** Once that date is 1 s old, a connection that writes reads on until its socket is empty, within the bounds of `ReadAhead`. The date moves only after 500 ms of such reading, since a sender that the full socket held back may have older requests still to send.

**Not chosen.** Counting the socket's bytes says nothing of those at the sender. Taking steady answers for proof that the client waits would loosen the rule that protects deletes.

**Cost.** A connection may hold 4 MiB more, and all of them together a quarter of the room for bulks. A write may be charged with about 1.5 s that it did not wait. A pipeline that is deeper than those bounds, or than the room for its bodies, is still dated from its start.

**Tests.** `PipelinedWriteTest.aWriteInASteadyPipelineIsNotAsOldAsThePipeline`, and one in `HoldupsTest`. With one connection the first passed in two of three runs without the fix, since one short read resets the date. It has six.
