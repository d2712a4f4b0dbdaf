# Campaigns of the simulation

Runs up to `e0c97ec2`, as they were recorded. [The manual](../../docs/internals/simulation.md) describes the scales and the patches.

## Results

All at `8708e6e9`, on four threads of a 32-core machine that was doing other work.

| Scale | Seeds | Failed | Steps | Simulated hours | Took |
| --- | --- | --- | --- | --- | --- |
| small | 0 to 19,999 | none | 112 million | 5.9 | 63 s |
| wide | 0 to 99 | none | 12 million | 0.1 | 25 s |
| erasure | 0 to 2,999 | none | 32 million | 1.1 | 29 s |
| restore | 0 to 2,999 | none | 19 million | 0.9 | 29 s |
| override | 0 to 19,999 | none | 359 million | 30.5 | 178 s |

At `c7ce977`, 3 of the first million small seeds failed. Two were slow or stuck recoveries and one was a wrong check, and all are fixed. Rarer bugs may be left.
[The journal](../simulation.md) lists those that were found.

There are 125 patches. Each was caught when it was written or last rewritten, many of them only by a script.
`old-view-report-clears-mark` and `old-damage-counts-again` are caught by scripted tests, and by no seed that was tried.

## After exact existence

`OVERRIDE` and `BEAT` had seemed to hang. They do not: a seed of `OVERRIDE` has 44,000 steps and takes up to 0.25 s of CPU, so the default of 10,000 takes most of an hour on one core. A campaign now shows its progress.

Fresh seeds found three wrong answers, which [that entry](../exact-existence.md#what-the-simulation-found) lists: two in 2,000 of `OVERRIDE`, one in 10,000 of `CONDITIONS` and one in 10,000 of `SMALL`. `bin/test` runs too few to meet such.

`CONDITIONS` seed 911235 gives a 500 while one node restarts ten times, and did so before these fixes. That answer is true, and its cause was not traced.

Five mutants had outlived their tests, since newer rules had come to back theirs up. Four of those rules stand alone while a node of release 0.5 is in the cluster, which no seed had simulated. The scale `UPGRADE` now does.

| mutant | caught by |
| --- | --- |
| `ballot-ignores-the-clock`, `clock-is-not-raised`, `losses-ignore-memory` | Their scripts, which now also run during an upgrade |
| `one-promise-is-enough` | The sixth seed of `UPGRADE` |
| `former-member-recalls-no-rival` | Its script, with two updates as well as two creations |

Five more now name the script that catches them. `takedown-reaches-one-member` survives 150 seeds of its scale.

## Fresh seeds at 84943d6a5

A campaign ran 46,060 seeds from 31,000,000. A model traced each failure at that commit.

| scale | seeds | failed |
| --- | --- | --- |
| `SMALL` | 20,000 | 3 |
| `CONDITIONS` | 8,000 | 2 |
| `COLLECTIONS` | 4,000 | 7 |
| `OVERRIDE` | 2,000 | 2, in which a stored catalog was refused needlessly |
| `UPGRADE`, `ERASURE`, `RESTORE`, `BEAT` and `WIDE` | 4,000, 3,000, 3,000, 2,000 and 60 | none |

| seeds | trace | outcome |
| --- | --- | --- |
| `COLLECTIONS` 31000700, 31001686, 31002509, 31003262, 31003850 | A settlement read all members at once, and its coordinator had room for only the first. | [Fixed](../bugs/a-wide-lineage-never-settles-or-finishes-its-takedowns.md), with two more of its kind. |
| `COLLECTIONS` 31002599 | A put of a new id was sent again after the replicas had forgotten it, and said `updated`. | A wrong answer, [fixed](../bugs/an-interrupted-write-is-wrong-about-what-it-replaced.md). |
| `SMALL` 31002691 | A versioned put crossed a first routing, and said `updated` whatever it had done. | The same. Its trace led to a way for two puts to say `created`. |
| `CONDITIONS` 31003593, 31004953 | A majority had confirmed the write, and its mark was missing at the first routing. A replica then doubted it. | [Changed, with no test that fails first](../bugs/overtaken-writes-get-500-or-no-credit-while-a-replica-is-away.md#writes-that-were-never-overtaken). |
| `SMALL` 31007669 | A put of version 1 reached one replica at the first routing. A routed put passed over it, and a delete of version 2 followed. | That known issue. No other answer is true. |
| `SMALL` 31000750 | A put with no routing was under way at the first routing, and a routed delete passed over it. | That known issue, for another routing. |
| `COLLECTIONS` 31002938 | A versioned delete met one change of view after another for 340 ms, and a replica forgot its claim. | [A known issue](../bugs/a-versioned-write-gets-500-when-views-interrupt-it.md). |
| `CONDITIONS` 911235, at `c028b8642` | A ballot passed over a plain delete, and others had replaced it when it read again. | The 500 of a plain write in doubt, which [has since gone](../routed-order.md). |

Later seeds found a fault of the simulation itself. In `UPGRADE` 32001205 the old node was cut off before it had ever registered, and was rightly refused once the others had moved on. The simulation now upgrades such a node.

Few seeds forget a claim, since that takes 5 s. So 12,000 seeds of `SMALL` and `CONDITIONS` also ran with claims that last 10 ms into a view and 200 ms in all. In them 71 plain writes regained their credit, and 129 versioned ones asked for their rivals. None gave a wrong answer, and two gave a 500 with one bad node.

## `RandomOperatorTest` at 60,000 seeds

Two seeds fail. Two models read each, and found that it does what the operator asked for.

- In 12442 a delete through the alias finds no document, since only an index that the alias has left has it. The operator puts that index back under the alias, and then reindexes it into both others. It is no copy of either.
- In 59011 the operator reindexes an earlier index of a rollover into a later one, which a swap has retired and which now serves another alias. That replaces a newer document there. Giving that other alias to the copy then carries the write on, as a swap must. The seed's forced move has no part in it. The same reindex keeps the newer document while its target has the first alias.
