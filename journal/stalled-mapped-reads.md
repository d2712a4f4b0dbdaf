# What a stalled disk does to a mapped search

The old ranker searched memory, so a stalled disk could not stop it, and the injected fault stalled only writes. Segments are mapped, so a search can now wait for a page.

We expected that to hold up only the search threads that met such a page. To find out, a small Java program (JDK 25, G1) registered one page with `userfaultfd`
and never supplied it. One thread read that page through a `MemorySegment`, and another allocated and printed a line four times a second.
The second thread stopped for good within the first second. Without the stalled page it ran on.

A thread in a page fault is in Java code as far as the JVM knows, so it reaches no safepoint, and the next collection waits for it with every other thread stopped.
A stalled read therefore pauses the whole node, its coordinator and controller included.

| option | |
| --- | --- |
| **Accept it** | The cluster already treats a silent node as paused, and answers stay right. |
| Read with system calls, or ask `mincore` first | A native call can be waited for safely, but a search touches hundreds of pages. The ranker's speed rests on plain loads. |
| Lock the searchable part in memory | It brings back the cliff that mapping removed: a node with too little memory would fail instead of slowing down. |

The injected `disk_stall` now holds up searches and the store's reads as well as writes. It leaves the rest of the process running, which is the harder case for routing,
since the node still answers heartbeats. The whole pause is covered by the faults that stop a process.
