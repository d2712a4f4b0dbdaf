# Writes wait for an election when the controllers' leader pauses

**Fixed. Found by** a developer, a model, [in benchmarks](../write-latency.md#under-pauses).

On three nodes with every role, the slowest put took 221, 332 and 351 ms in three pauses of the leader, and 22 to 34 ms in three of another node. Every put was acknowledged, well within its 2 s.

**Cause.** A write that misses a replica is acknowledged only once the controllers have committed its mark, which is what keeps that replica from serving the older version. That takes a leader.

**Fix.** [An election on demand](../election-on-demand.md), which takes a third of the time.
