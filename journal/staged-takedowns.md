# A restore stages its new takedowns, and joins them once

## The problem

A restore wrote its takedowns into a lineage that it had already joined. Each bundle therefore needed its own consent and its own [hold](pending-joins.md#holds), and both leaked:

- Consent was a list of the relatives to spare, which the command worked out at each start. [A resumed `--copy-of`](bugs/a-put-that-overlaps-a-restores-takedowns-can-lose-to-them.md) found the lineages joined, and spared none.
- A hold lapsed by the clock, even if its write's outcome was unknown. [A takedown on one absent replica](bugs/a-restores-stranded-takedown-outlives-its-hold.md) then removed a later put.

## The design

Takedowns that the relatives lack go first to a *stage*: a hidden keeper with one shard and a lineage of its own. It has no documents and no relatives, so nothing that is written there, or stranded there, can remove anything. When the command says that all are written, the stage is joined like any other lineage, through `ImpliedJoins`, `JoinCheck` and `JoinGate`. A join closes keepers, so the settlement copies its takedowns and drops it. Only then do the controllers record the takedowns as in place, and only then do documents follow.

A later list drops the stage, in the command that records the list. Otherwise its takedowns could slip in behind the check of the earlier one. Deleting the index drops the stage too.

`--copy-of` covers the indices that the present command names, and nothing of it is stored. It first covered their whole lineages, as the controllers had recorded them before the restore. That record went with the index, so [a restore that was begun again](bugs/a-restore-that-is-begun-again-widens-copy-of.md) covered more.

## Options

Only the last was built.

| option | why not, or why |
| --- | --- |
| Keep a hold until all three replicas are level | No alias could move in that lineage while a node is away. |
| Keep the restoring index itself in a lineage of its own until its takedowns are written | The first plan. A reused name would stand for two lineages: its receipts would be in one, and a client's takedown in the other, and giving up would have to lose one of them. A retry under the same name would meet the first try's takedowns as a stranger's. An alias, `succeeds`, a later list or an earlier release's restore has joined the index already, and each would need a refusal. |
| Refuse new takedowns unless `--copy-of` covers every relative | It asks the operator to give up documents where none is at risk. |
| **A stage** | One path for all of those. The index is in its lineage throughout, so clients' takedowns work as ever. |

## Wrong guesses

The stage first had no identity, so that it would leave no mark in the lineage. But `JoinGate` tells by the identity that a join came and went during a put. `aPutWhoseAnswerOutlastsTheJoinIsNotAcknowledged` failed, and the stage now leaves a mark of 26 bytes.

Dropping the stage seemed enough for a later list. Seed 168 of `RestoreSequencesTest` had the earlier command go on writing, into the new stage, so the later one was refused for an id that its list lacked. A bundle now names its list.

## Costs and limits

- An index with no relative and no name by which one could come, or a list with nothing new, needs no stage. Otherwise each new takedown is written twice, first to one shard. Three commands with `--part`, each of which wrote the same 30,000 new takedowns, took 21 s on three nodes, in one run on four busy cores.
- Such an index gets its takedowns directly, since one shard would slow a long list. If one is stranded, and another restore or `succeeds` then joins that lineage, it takes effect there when its replica returns, like any takedown that got a 500.
- A clash that the command's first check missed is found only after all takedowns are staged.
- The index's own join is made at its binding, and stays if the restore is given up.
- New takedowns for relatives wait for the end of an upgrade to feature version 8. `legacy.HeldIds` heeds an earlier coordinator's holds until they lapse.
