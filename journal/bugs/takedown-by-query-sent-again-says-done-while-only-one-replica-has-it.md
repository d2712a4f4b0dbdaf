# A job that is sent again says done while only one replica has its writes

**Found by** a tester, a model (case `takedown-by-query-sent-again-says-done-while-only-one-replica-has-it`). Two replicas lagged, so a takedown by query got 500. Sent again, it found no match and got 200. The third replica then lost its disk, and all 20 documents were served.

**Cause.** A search asks one replica, which may show a write that is not settled. A job took its word that a document no longer matched.

**Fix.** A job levels its index (`LevelRound`): every replica in reach takes the others' logs, two confirm it, and a third that does not is marked. An update or a reindex does so before its walk. A delete or a takedown does so afterwards too, and walks again if a replica that answered before has gone or restarted.

| option | verdict |
| --- | --- |
| Search two replicas, and join the matches | Searches cannot be aimed at a replica, and the third would stay unmarked. |
| Read by id all that a replica's peers may lack | With one replica away that is every write since, and a majority's read may skip the one that has it. |
| Level only before the walk | Full disks may be unable to, and that is when a delete is needed. |

It misses a replica that is out of reach both before and after the walk, answers a search in between, and then loses its disk. It is skipped until every node has feature version 5.
A job now marks a replica that is away even if it writes nothing, and waits 250 ms for it each time.

**Test.** `LevellingTest`, and `SettledWalkTest`.
