# Deleting an index while a node is away holds up every receipt

Open. Found by the promise checker at `e0c97ec2`, with `--nodes 4 --lineages --reindex` and the fault `rebuild_lost_node`, as a failure of `PROGRESS`.

**How it showed.** A node was killed and drained, and indices that it had held were deleted. For four minutes none of 32 new receipts of `archive` said `erased`, not even those of shards that the node had never held. Each named that node under `unreached`, and health was yellow. No answer was wrong.

**Cause.** The controllers forget which lineage a deleted index's shards were of. Those files may have any lineage's text, so `ReceiptAmender` waits for them all.

**Why it is open.** To wait for the right lineage alone, the controllers must store the lineage of each dropped shard, which changes their format. Until then, start the node, or wipe its disk and run `override wiped`.

**Tests.** `ErasureRulesTest.norDoesOneThatHeldOnlyADeletedIndexOfAnotherLineage` is marked `@KnownBug`. The checker has no excuse for it, so that combination still fails.
