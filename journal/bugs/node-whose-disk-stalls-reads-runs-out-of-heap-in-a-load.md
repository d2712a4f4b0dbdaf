# Puts piled up behind stalled reads

Case: `node-whose-disk-stalls-reads-runs-out-of-heap-in-a-load`.

**Found by** the stress tester, a model.

**How it showed.** A node whose disk stalled reads kept every put that it was sent, and ran out of heap once a heap's worth had come.

**Cause.** A put is looked up in the index before it is logged, to keep out those of taken-down ids. The limit on waiting puts was checked only after that look-up. Surveys and reads by id waited in the same unbounded queue.

**Fix.** `Lookups` counts what waits for a read of the index. Puts, removals and reads each have a limit, so a load cannot shut out a takedown. Past it the replica declines, and catches up later.

**Cost.** A sum over each request's keys. A replica whose reads are that far behind now declines where it used to queue.

**Test.** `LogFaultsTest.aReplicaWhoseReadsStallTurnsPutsAwayAndLaterCatchesUp`.
