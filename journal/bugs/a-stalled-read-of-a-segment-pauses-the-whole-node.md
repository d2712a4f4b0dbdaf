# A stalled read of a segment pauses the whole node

**Found by** the developer of the mapped index, a model, in [an experiment](../stalled-mapped-reads.md).

**How it shows.** While one thread waits for a mapped page, the next garbage collection stops all others. The node's coordinator and controller stop with it, so its clients get no answer by their deadline. Other replicas answer for its shards, and nothing is lost or wrong.

**Cause.** A thread in a page fault is in Java code as far as the JVM knows, and reaches no safepoint.

**Fix.** [No file is mapped](../owned-memory.md). A read is a system call, in which a thread holds up no collection, and a spare thread searches meanwhile.

**Test.** `StalledReadTest`. The earlier test withheld a page of a section's memory with `userfaultfd`, and a section can no longer be given such memory. This one stalls real reads of an index, and checks that no segment is mapped.
