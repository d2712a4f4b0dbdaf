# A put that a full pipeline held back looked new, and undid a delete

**Found by** a tester, a model. Puts of 100 kB were pipelined at a node that was cut off, from a send buffer of 4 MiB over 100 Mbit/s. Those with no answer for 10 s were deleted elsewhere, and 21 to 50 of about 147 came back when the cut healed.

**Cause.** A short read was taken to show that the sender held nothing old. After the cut the node refused faster than the link could refill its socket, so one came at once.

**Fix.** [The node no longer infers that](../pipelined-writes.md).

**Tests.** `PipelinedWriteTest` and `HoldupsTest`.
