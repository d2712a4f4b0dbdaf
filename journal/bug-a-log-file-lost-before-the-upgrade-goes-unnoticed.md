# A log file that was lost under an earlier release went unnoticed

**Found by** the model that added the record of a log's beginning, by reading. The tester of that fix, a model, showed it on three processes.

**How it showed.** A node of f9b1651 crashed with two log files, the older was emptied, and the node was then upgraded. Health was green, and 50 of 50 complete answers showed 20 taken-down documents.

**Cause.** Such a log has no record of its beginning, and looks just like one that was trimmed. Its cursors made the node skip what it had lost.

**Fix.** A node whose log has a frame of an earlier release forgets its places in its peers' logs, and so compares every shard whole before it serves.

**What is left.** The loss cannot be seen, so the node's seat stays a witness and its cursors still meet marks. If the only peer that is up had missed the same writes, both lack them until the third returns.
Dropping the cursors too was weighed: by reading, three marked replicas that are upgraded together would then all wait for an override.

**Cost.** The first start after an upgrade compares the ids and versions of all the node's shards with a peer's.

**Tests.** `LogFaultsTest.norDoesOneThatLostItUnderAnEarlierRelease`. `norWhileItsOnlyPeerHasMissedTheTakedownToo` shows what is left, as a known bug.
