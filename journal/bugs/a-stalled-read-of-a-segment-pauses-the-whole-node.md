# A stalled read of a segment pauses the whole node

Open. **Found by** the developer of the mapped index, a model, in [an experiment](../stalled-mapped-reads.md).

**How it shows.** While one thread waits for a mapped page, the next garbage collection stops all others. The node's coordinator and controller stop with it, so its clients get no answer by their deadline. Other replicas answer for its shards, and nothing is lost or wrong.

**Cause.** A thread in a page fault is in Java code as far as the JVM knows, and reaches no safepoint.

**Why it stays open.** Every collector needs safepoints. Asking the kernel for each page first leaves a race, since the page can be evicted before the load. What would end it is a cache of our own, filled by system calls, or searching in a process of its own. Either is a new design of the index, and neither was tried.
Coordinators and controllers that have no data role map no segments.

**Test.** `StalledPageTest`, marked `@KnownBug`. It is skipped where `userfaultfd` is not allowed.
