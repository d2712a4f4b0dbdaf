# A new process served almost nothing for half a minute

**Found by** a developer, a model, in a benchmark: after a first load, nothing was good for 30 s, however long the cluster had been idle.

**Cause.** The JVM compiles only what runs, and nothing ran the real path of a search or a write before clients did.

**Fix.** An idle node [practises](../practice.md) on a private cluster in its process, and on its own stored documents. The first second or two still has misses, and clients that come at once after a fast load still meet the cliff.

**Tests.** `IdlePracticeTest`, `PracticeTest`, `StoredSearchesTest` and `TimetableTest`.

**Cost.** From 90 to 360 s of processor time for each process, once, in a cluster of 10,000 documents or more. A data node that restarts under load keeps health yellow for up to 3 minutes.
