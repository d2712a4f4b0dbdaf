# A returning replica skipped plain writes after an override

Case: `a-returning-replica-skips-plain-writes-after-an-override`, by the tester of the fixes to overrides, a model, who also fixed it.

**How it showed.** A node with higher external versions returned after an `override trust`, while clients put and deleted those ids without versions. Once it served, its two peers were paused.
For as long as they were, complete answers showed superseded and deleted documents, and lacked new ones. `_mget` was right, and so was every answer once a peer had followed that node.

**Cause.** The node had [renumbered](replaced-node-undoes-a-delete-made-after-an-override.md) one plain write from 1 to 5. Its peers still gave later ones the number 1.
A replica passes over what is below a version that it has lately taken, without asking its index. That shortcut went by the old order alone, so the node skipped the later writes and cleared its mark.

**Fix.** `RecentChanges` asks `Version.addsTo`, as the look-up in the index does.

**Cost.** None.

**Test.** `RenumberingTest.aReplicaThatHasRenumberedOneWriteTakesTheNextFromItsPeers`. A run of real nodes with no pause showed nothing, and the pause showed it only once, since the node must be warm and unmarked by then. The case uses cuts and lagging peers instead.
