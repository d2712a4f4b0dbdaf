# A restart reopens receipts after an index was deleted

Open. **Found by** the stress tester, a model: 300 receipts said `erased`, and a few seconds after a full restart none did. One restart of one of three real nodes did not show it again. The wait below was shown in simulated time.

**Cause.** A disk may be from before a purge, and its log need not show that. So at each start `Transition.suspect` makes the node a former holder of all that it has ever purged, deleted indices included. Their `Remains` went with the first purge, so `UnpurgedShards` takes them for any lineage's that has ever changed.
Until the node has purged again, such a lineage's receipts show `erased` as null. If it dies first, they wait for it, though it never held the lineage. No receipt says `erased` too early.

**Cures, none tried.**

| cure | against it |
| --- | --- |
| `Boot` says which dropped shards the disk has, and only those are suspected. | The controllers must apply it alike, so it needs a feature version. The log may have text of an index whose folder is gone. |
| Keep `Remains` after the purge, up to their limit. | That too changes how logged commands apply. The deleted index's own lineage would still be reopened. |

**Test.** `ErasureAmongIndicesTest.norDoesOneThatHadPurgedItAndDiesAsItRestarts`, marked `@KnownBug`.
