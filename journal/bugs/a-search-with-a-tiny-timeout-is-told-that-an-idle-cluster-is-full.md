# A search with a tiny timeout is told that an idle cluster is full

**Found by** a tester, a model. One search with `timeout=1ms` got 429, "more searches are waiting than the cluster can finish in time".

**Cause.** Its time was up before admission saw it, so even a wait of zero was too long. The refusal also marked the cluster as overloaded for a second.

**Fix.** Such a search is admitted, and ends like any other for which no shard answered in time. It costs nothing.

**Test.** `AdmissionTest.aQueryWhoseOwnTimeIsUpShowsNoOverload`.
