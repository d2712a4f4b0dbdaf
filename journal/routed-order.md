# A routed index orders its versions by ballot

## The problem

A routing was checked in a write's first round, and claims in the replicas' memory kept racing routings apart. Testers, all models, broke that five ways. A claim was forgotten after 16 writes of its id, or after a load into another index. A delete's claim had no routing. A dead coordinator's claim never ended. And claims that were kept filled the heap of all three replicas.

The root is that an external version *ranks*. A write with a high one that is stranded on an absent replica wins whenever it returns, against a document that it was never checked against. So a claim had to be kept for as long as that could happen, which is for ever.

## Options

A reviewer, a model, tried the last three in an exhaustive model of three replicas and three operations.

| option | against it |
| --- | --- |
| Repair the claims | Each repair chooses between forgetting, which loses data, and waiting without end. |
| Hear all three replicas before a routed creation | Creations stop while one is away. |
| A generation for each id | A stranded routed put overrides a later write that names no routing. |
| Ballots for routed writes, with numbers still ranking | A stranded number still outranks the later ballot. |
| Ballots, and no rank, for routed writes only | A stranded delete of version 3 with no routing removes routed version 7. |
| **One order for each index, switched by its first routing** | Chosen. The main job keeps its order and its cost. |

[The manual](../docs/internals/replication.md#routed-indices) has the protocol.

## What the design lacked

- **The mark is in the collection's entry, not in its mapping.** Every edit builds a mapping anew, and a change of a mapping is not fenced against the loss of the controllers. A write that reads a version by ballot goes by ballot anyway.
- **A delete switches an index too.** A stranded routed delete would otherwise remove a later put that has no routing.
- **A plain write needs more than the conditional path.** Unconfirmed, it cannot tell whether a later version builds on it. Made again it may take effect twice, and a 500 is what we set out to remove. So every write that demands no version becomes the origin of those that follow (`Attempts`). A lower origin proves that it had no effect. With a higher one it counts as made just before that write, if their routings fit. The version's `born` shows that the routing which it reads is that write's, and it doubles as the mark.
- **Writes under way at the switch.** We first gave 500 to all but plain ones. The simulation's promise of service failed in 5 of 1,200 seeds, so they went on under a ballot. That still failed 2 of 3,000, where a write had been stored and only awaited its mark. Now such a write is sent again as it is, and a replica confirms it only if it has no rival in either contest. Otherwise it takes a ballot.
- **A document with no routing.** A put now records that it has none, in a flag that backups, copies and updates carry. A setting of the index would have locked out programs whose documents of 0.5 are restored or reindexed into a new one, since that release dropped their routings.

## What was to go, and stays

- **Routings in claims** (`wouldReplace`, `isKeptOutBy`, `mayHaveUnknownRival`). A cluster with a node of 0.6 cannot switch, and that release's coordinators rely on these rules in every replica. Without them a pause of 100 ms loses a document in mid-upgrade. Once the upgrade has ended no claim has a routing. They can go with support for upgrades from 0.6, and so can the rule that claims expire only afterwards.
- **Storing an overtaken write afresh** (`Claimant.goesOn`, `isVoid`, `StoreRound.mayBeVoid`). It is what gives most overtaken writes their true answer, and without it each would say `updated` and lose. A coordinator of 0.6 also needs readers to heed it. Only the last step changed: a plain write that is still in doubt gets its 200.

## Costs

- An index with no routing has the same rounds and waits. Each put has two more bytes in messages and in the log.
- A routed index has two rounds as before, and goes on with a replica away, now also after a restart. Each row has some 16 more bytes.
- Writes of one busy id take turns. A dead coordinator holds an id for 500 ms, not 100 ms. A write with a version or a condition that is overtaken after that may get 500, and so does a put that another routing has overtaken.
- The first routing needs the controllers. Versioned writes of a routed index get 503 while an override has left out a copy. Routed writes get 503 until a restore has ended.

## Measured

Three nodes on four shared cores were upgraded one by one from `db8e610e`, with pauses of up to 0.7 s, while three puts of two routings raced for each of 5,142 ids. No id had two routings acknowledged, lost its routing, or was created twice. The same run timed these once each, so they show only that nothing is far slower.

| | `db8e610e` | routed order |
| --- | --- | --- |
| 30,000 routed creations in bulks | 2.2 s | 1.6 s |
| 600 puts of one id by 12 clients | 2.8 s | 2.5 s |

Fresh seeds of the simulation gave no wrong answer: 4,000 of `SMALL`, 2,500 of `CONDITIONS`, 800 of `UPGRADE` and 250 of `OVERRIDE`. Seeds 5100691 and 5101178 of `SMALL` broke the promise of service. In each a write that was under way at the first routing got 500. Those seeds were not traced, but [later ones](runs/simulation.md#fresh-seeds-at-84943d6a5) were.
