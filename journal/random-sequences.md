# Random sequences of operators' requests

**The problem.** At 5c2822c0 a dozen ways to move a name lost acknowledged writes, and more ways to restore a backup served a taken-down document. `bin/test` passed, since its tests followed only the manual's recipe.

**Options.**

| option | verdict |
| --- | --- |
| The simulation | It cannot run the copying, which blocks threads, nor the commands. |
| The promise checker's `--reindex` | It follows only the recipe. |
| A model that predicts each answer | It would be a second copy of the gate, with the same blind spots. |
| A model of what clients are owed, on real processes | Chosen. It was written from the rules and the manual, and not from the fixes. |

Any request may be refused, so a cluster that refused all would pass. `PromisedRequests` therefore names those that must work. Two tests put a front before the cluster that refuses every move, or waives every catch-up, and expect the model to object.

**On 5c2822c0,** 10 of 20 sequences of swaps lost a write. In 4 of 12 sequences of lineages, a takedown reached an unrelated index. The race lost a write in its first seed.

**Wrong guesses in the model,** each corrected before the tests were added.

- It took a delete that got 404 for no write. That delete is stored, and a swap rightly carries it to a copy that has the id (3 of 60 seeds).
- It missed a rollover when the name went to several unrelated indices, none of them the write index (1 of 60).
- The race waited for the name to reach three new indices between faults. That timed out on starved cores: operators who draw at random kept the name without a write index, and then two joins at once to a lineage of 17 indices took a minute to settle. Why they took so long is not known. The test now counts their answered requests, after one swap by the recipe that must succeed. It also keeps to some six indices: with over 30, joins took 10 s to a minute again.

**Only `SwapSequencesTest` is in `bin/test`.** Its first 60 seeds passed twice, and then caught a change that let a swap leave the name on a stale third index. The others have not yet been shown to pass steadily.

| draft | result |
| --- | --- |
| The race | It lost nothing in two seeds. The second left the alias on two indices, neither of which could become its write index. |
| Sequences of lineages | 12 seeds passed once. `LineageSequencesTest` has a model of its own. |
| The promise checker with `--reindex --lineages` | It found [a bug](bugs/an-alias-gets-400-while-its-index-opens.md). Four nodes on three cores then passed once, at 100 searches a second, but skipped `rebuild_lost_node`. At 300, or beside other work, health stayed yellow for minutes, with erasure overdue. |
