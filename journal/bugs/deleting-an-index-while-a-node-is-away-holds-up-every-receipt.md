# Deleting an index while a node is away holds up every receipt

Fixed. Found by the promise checker at `e0c97ec2`, with `--nodes 4 --lineages --reindex` and the fault `rebuild_lost_node`, as a failure of `PROGRESS`.

**How it showed.** A node was killed and drained, and indices that it had held were deleted. For four minutes none of 32 new receipts of `archive` said `erased`, not even those of shards that the node had never held. Each named that node under `unreached`, and health was yellow. No answer was wrong.

**Cause.** The controllers forgot which lineage a deleted index's shards were of. Those files might have any lineage's text, so `ReceiptAmender` waited for them all.

**Fix.** The catalog keeps `Remains` for dropped shards until every disk has purged them: their lineage's identity and names. `UnpurgedShards` is the one place that says which of them a lineage waits for. A lineage's number would not do. A lineage that has no takedown ends with its last index, and goes on under a new number if its name is used again or its backup is restored.

Shards with no record still hold up every lineage that has ever changed: those that an earlier release dropped, and the earliest once the records have 4,000 names and marks.

**Why a lineage's own receipts wait.** The absent disk has a deleted index of that lineage, which may have the very text, and nobody can ask it. `erased` speaks of the whole lineage. So an older receipt shows null meanwhile, and after a join: the deleted or joining index may have had the id before it had the takedown.

**Cost.** One more component of the catalog, from feature version 5.

**Tests.** `ErasureRulesTest.norDoesOneThatHeldOnlyADeletedIndexOfAnotherLineage`, which was marked `@KnownBug`, and `ErasureAmongIndicesTest`, which also shows that a relative still waits.
