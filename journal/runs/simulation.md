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
