# Epochs: ordering writes against what an override left out

## The problem

A write without a version (*plain*) keeps the external number that it read. After an override that may be too low, so a left-out copy with a higher one undid it.
[The first fix](bugs/replaced-node-undoes-a-delete-made-after-an-override.md) marked such writes as provisional while the controllers listed a left-out node, and renumbered them when the copy came back.
It rested on that list, and the list was wrong in three ways: an override of an earlier release, an accepted loss, and a disk that was put back after its node had run on an empty one.
In the last, 20 of 20 acknowledged writes were undone under green health. Separately, two `accept-loss` runs from one copy gave out the same views, and 20 of 20 deletes got 200 and did nothing.

## No fixed order does everything

Take a left-out version 5, a plain write P made after the override, and a replayed version 3.

- (a) P must beat 5.
- (b) 5 should beat 3, since it may be a redaction.
- (c) 3 must beat an earlier P, even one that it did not see, such as one that got a 500.

That is a cycle, and a replica keeps one version of an id. So the only freedom is in which epoch a *versioned* write takes. Every option orders by (takedown, epoch, external, stamp).

| a versioned write takes | gives up | mutant |
| --- | --- | --- |
| The current epoch | (b), always: the replay buries the redaction. | `replay-takes-the-new-epoch` |
| That of the version which it read | (c), for ever after an override. And after a second one, a higher version loses to a left-out plain write. | `versioned-write-only-inherits` |
| The previous epoch, for ever | (c), for ever. | `versioned-epoch-never-catches-up` |
| **The previous epoch while a copy is listed as left out, and then the current one** | (c) only while a copy is listed, and (b) only for a copy that is not. | chosen |

In the chosen design the list is only a hint. If it is wrong, a write from before the override loses, which the operator has accepted, and never one from after it.
What is given up of (c) is close to an existing exception: a write that got a 500 may win if it has a higher number, and P might have read one.

Two ways to close even that were reasoned through and not built. Replicas could remember the ids of plain writes under way, but a restart forgets them while the write is sent again.
A plain write could be stored twice, first in the old epoch, which doubles its cost and still fails if a versioned write overlaps it.

What renumbering did better: P took on the number 5, so a later replay of 5 was refused. Now the number is lost with the write that had it.

## Which number is an epoch

It is the view that the override begins, and not a count, so it needs no state of its own, and groups can merge by taking the greater. A row stores its distance from the stamp's view, mostly one or two bytes.
A cluster that was created by this release and never overridden stores nothing. An upgraded one pays about six bytes a write in the log and on the wire.

Two accepted losses from one copy share every stored fact, so no count can tell them apart.

| option | against it |
| --- | --- |
| A random era | It is not shared, but half of the time it is the lower. |
| An era of Raft from the clock | Each controller would read its own clock. And a follower's consent to keep its log relies on eras being consecutive. |
| The data nodes' memory alone | The node that knows may be the one that is away. |
| **Views from the clock of the first node to start, and from memory if that is later** | Chosen. It is one added number in `Boot`, so stored entries replay as before. If the clock went back *and* the node that knows is away, writes made meanwhile can yield to it. |

The same first start begins an epoch after the upgrade, which covers every override of an earlier release. Two such losses at first still shared an era of Raft, which we thought harmless.
[It was not](bugs/an-override-that-is-repeated-goes-wrong.md), so the era has the time of day too.

As a last defence no write is stored unless it ranks above what it read. That can also fail in a healthy cluster, when a later write overtakes a look-up, and the write then takes a new stamp.

## What went, and what stayed

No write is provisional any more. The coordinator and a replica's write path know nothing of renumbering, and neither do the branches for a feature version that is held back.

`Renumbering` stays for stamps that `6880e6d3` stored, in copying only. We first meant to read such a stamp as epoch 1. That is wrong: a dead provisional row, or one in a log, would then beat the ordinary write that had replaced it.
The list of left-out nodes stays too, since it is how members find a node that has no seat. A disk from before an override now puts its node back on it.

We looked for a race in `Salvager`, which renumbers outside the turns. There is none: it touches only shards that are not held, starts after the log has been applied, and nothing is logged for them until it ends.

## Evidence

The scale `OVERRIDE` of the simulation has the hard cases at random, and `OverrideRulesTest` and `EpochsTest` as scripts. Both cases on real nodes now end with 0 of 20 writes undone.
At `8708e6e9` none of 20,000 such seeds failed (359 million steps, 178 s on four cores). Its oracle orders writes by when clients sent them and were answered, and knows of no epoch.

Each of 14 mutants removes one rule, and all are caught. Of the first 1,000 seeds, these did:

| mutant | seeds until it failed |
| --- | --- |
| `override-begins-no-epoch`, the old order without renumbering | 1 |
| `versioned-write-only-inherits` | 23 |
| `accepted-loss-begins-no-epoch` | 34 |
| `accepted-loss-keeps-the-versioned-epoch` | 265 |

The other ten need a script. The seeds do not judge (b), nor run with a wrong clock.

The first runs failed in three ways. The oracle took a write that began before an override for one that was made before it. Messages of a lost era reached processes that started a minute later, which no connection allows.
And 3 seeds of 10,000 did not come to rest in 30 s: an idle follower needed two of its 15 s periods to end a handover. It now asks a left-out peer six times as often.
