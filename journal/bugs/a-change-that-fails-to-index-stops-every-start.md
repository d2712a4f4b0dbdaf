# A change that failed to index kept its node down

**Found by** the reviewer of the design, a model, by reading. It is the general form of
[two values without a word](two-wordless-values-in-a-field-kill-every-replica-for-good.md). The one other input that is known is a time zone that the coordinator's JDK has and a replica's lacks.

**How it showed.** An exception in analysis was retried for ever, so no later write was confirmed and no replay ended. One in the write buffer stopped the node, at every start. Either failed a move or a migration.

**Cause.** A put is logged, and may be acknowledged by others, before this node has indexed it. Nothing could be done with it but to try again.

**Fix.** `Preparer` keeps such a put with its version and source and no terms. So it hides the id's older version, can be read, moved and backed up, and loses to a later write. `Unindexed` first notes it in a file, and health is yellow and names it until it is replaced.

The review proposed to stop the node when the buffer throws, and to skip the document at the next start. That proved needless: a buffer shows nothing until a change is whole, and is read while it is written, so it can be frozen as it was last shown.
The change is tried once more in a new buffer, in case the fault was another's.

**Not covered.** A full heap still stops the node, which is why [large documents are refused](large-tables-in-a-field-with-a-sub-field-kill-every-replica-for-good.md). A flush that always throws is still retried for ever. No input is known to cause that, and the test of odd documents found none.

**Cost.** None while nothing fails. A search on that replica misses the document, and is not marked partial.

**Tests.** `UnindexedTest` and `PreparerTest`.

**Since then.** That replica [declines searches of the shard](a-search-misses-an-unindexed-put-and-is-not-partial.md), so no answer misses the document unmarked.
