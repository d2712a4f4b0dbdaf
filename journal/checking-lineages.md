# Checking lineages from outside

Only the simulation held takedowns to their lineages, and it runs neither HTTP, Ratis nor the engine. The checker's races also let a write that got 500 take effect at any later time, which is weaker than the promise.

| option | against it |
| --- | --- |
| Spread the main load's ids over several indices | Every check of searches would have to know which index an alias meant at each moment. |
| **A few indices of their own, judged as a whole once their round is over** | Chosen. A round that the run's end cuts short is still judged. |

The judge goes by names and by what the operator was told. Two names *must* be related once a move between them is acknowledged, and *may* be from when it is sent. The first binds takedowns, and only the second excuses a 410.

It is an option. Each round leaves hidden shards for good, which `remote` should not do to a cluster unasked, and the existing runs keep their load.

## Results

Four nodes shared two cores of a busy machine, so restarts took up to 100 s.

| `--seconds`, `--seed` | faults | changes of indices | answers after a takedown in their lineage; only in another | races | violations |
| --- | --- | --- | --- | --- | --- |
| 420, 41 | Kills of a node, two replicas and the leader; a paused leader; cuts; a stale replica; old disks | 130 | 2,337; 1,200 | 125 | 0 |
| 300, 43 | A backup and restore; a drain with a kill; an isolated and a stalled leader; cuts | 127 | 2,248; 1,075 | 15 | 0 |

The first offered 100 searches a second, and the second 20. Two runs of seed 42 at 100 had too little CPU to come back to green, and were stopped after a few minutes.
Their records show no wrong answer. In one, which shared its cores with other work, 350 requests went unanswered for 30 s, which the checker counts as violations. [The checker itself was starved](promises-checked.md#the-350-requests-that-hung).

In the other, erasure passes failed with a `RejectedExecutionException` and health said so. A test gave the same error when [two erasures met on a deleted index](bugs/an-erasure-fails-when-another-removes-a-deleted-index.md), and that is fixed.
The check has not been run against a broken build, or with a lost node being rebuilt.
