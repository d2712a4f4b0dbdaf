# Deleting an index gave up the takedowns that an override had left out

**Found by** an outside tester, a model. The case is `deleting-an-index-gives-up-the-takedowns-that-an-override-left-out`.

**How it showed.** An override left out the only node with a takedown. The index was deleted, created again and loaded. The node then returned and removed its copy, and the document was served.

**Cause.** A deleted index's takedowns are listed from its present replicas, and its shards were then dropped, whoever else had a copy.

**Fix.** From feature version 5 the controllers reject any command that deletes or drops such shards (`LeftOutTakedowns`). That covers the keeper of a deleted lineage, and an override that follows the deletion. The cost is that the operator must first bring the node back, or run `override wiped`. Accepting the deletion and only holding the drop would have left the name unusable, with no word on why.

**Test.** `LeftOutTakedownsTest`.
