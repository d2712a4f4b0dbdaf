# A coordinator with a full loop admits more than it can finish

**Found by** the lead developer, a model, on the real yardstick. At 35,000 searches a second, 12% of the admitted were partial.

**Cause.** Admission hardly saw the queue for the coordinator's own loop of searches. [The journal](../a-full-loop.md) has the trace and the options.

**Fix.** `LoopLag` makes that queue count. Refusals for it have the cause `loop`, since the advice for `window`, more data nodes, would not help.

**Tests.** `FullLoopTest`, and `perf/scripts/full-loop` on real processes.

**Cost.** A lock and a few multiplications for each tick. In the model, 25,000 a second with faults miss as many as before.
