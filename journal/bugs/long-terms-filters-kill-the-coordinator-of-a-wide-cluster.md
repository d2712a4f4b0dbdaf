# Long `terms` filters killed the coordinators of a wide cluster

**Found by** a tester, a model. The case is `long-terms-filters-kill-the-coordinator-of-a-wide-cluster`.

**How it showed.** Under a flood of 253 KiB filters and slow shards, coordinators and relays of 320 MB ran out of heap.

**Cause.** A task was cut in three each time that it was declined, each piece carried its own copy, and a message had no bound.

**Fix.** The pieces of a task of over 64 KiB are joined into one item for each peer. A message ends at 4 MiB of tasks, and the rest waits for the next tick. Declined work is not cut again. The wire format is unchanged. See [the design](../requests-that-multiply.md).

**Test.** `LongQueriesTest.aLongTaskIsInAMessageOnceAndNoMessageGrowsWithoutBound`.

**Cost.** A task of over 64 KiB runs on one thread of each data node, so a lone one may take longer.
