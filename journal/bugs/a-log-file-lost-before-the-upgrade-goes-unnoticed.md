# A log file that was lost under an earlier release went unnoticed

**Found by** the model that added the record of a log's beginning, by reading. The tester of that fix, a model, showed it on three processes.

**How it showed.** A node of f9b1651 crashed with two log files, the older was emptied, and the node was then upgraded. Health was green, and 50 of 50 complete answers showed 20 taken-down documents.

**Cause.** Such a log has no record of its beginning, and looks just like one that was trimmed. Its cursors made the node skip what it had lost.

**Fix.** A node whose log has a frame of an earlier release keeps that log's cursors apart, as doubted. They give it no place in a peer's log, so it compares every shard whole, and they meet no mark, here or at a peer.
They count again once the shard has recovered, or once the node has copied from all the other members, since every acknowledged write is on one of those. The doubt is in the log, so a restart does not end it.

**What failed.** The first fix only forgot the places. The cursors still met marks, so a node whose only running peer had missed the same writes served without them.
Dropping the cursors would have left three marked replicas that are upgraded together waiting for an override.

**Cost.** The first start after an upgrade compares the ids and versions of all the node's shards with a peer's. If that peer is marked, the node waits for the third replica too. `Knowledge` has an added component, which is empty otherwise.

**Tests.** In `LogFaultsTest`: `norDoesOneThatLostItUnderAnEarlierRelease`, `norWhileItsOnlyPeerHasMissedTheTakedownToo` and `threeMarkedReplicasAreUpgradedWithoutAnOverrideThoughEachRestartsMeanwhile`.

**A test was changed.** `norWhileItsOnlyPeerHasMissedTheTakedownToo` failed if the node served any shard while it lacked the takedown, even one that had taken no write. It now fails if the node serves any shard that was written, whether or not the crash happened to keep the takedown.
