# Mutants that name their tests

## The problem

Each mutant had been caught when it was written, but the whole set had not run since epochs, conditional writes and collections came in. A whole run was too slow to be a habit: a mutant that only a script catches first used up 100,000 seeds, about 20 core-minutes, and then up to twenty test classes.

## The whole set at `e0c97ec2`

With `SEEDS=2000`, in two halves side by side on seven shared cores, it took about an hour.

| outcome | mutants |
| --- | --- |
| Caught by a seed | 71 |
| Caught only by a scripted test | 53 |
| Survived | 3 |

More seeds might have caught the survivors. We did not try, since each deserved a quick test anyway.

| survivor | why | its test now |
| --- | --- | --- |
| `accepted-loss-keeps-the-versioned-epoch` | No script looked at that epoch after a loss. | In `ShardLedgerTest` |
| `losses-ignore-the-clock` | The scenario of two losses from one copy passes without the clock. We did not find out why. | In `ShardLedgerTest` |
| `write-crosses-an-epoch` | Restarted replicas confirm no plain write, so the scenario's write went back to a version round, which has a check of its own. | In `EpochsTest`, with a backup's copy, which needs no confirming |

Our first guess for the last was that the rival's version sent the write back. With a plain rival it survived too.

## What changed

- A patch may name its test, which runs first. The other choices were fewer seeds for all, which still runs twenty classes, and scripts before seeds, which does so for the other 71.
- Fifteen patches applied only because `patch` ignored some of their context. `refit` writes those again. All had gone to the right place.

## Faults that were no longer injected

Four scenarios dropped `ShardCommand.Report`, so that the controllers would not notice an old disk. No node has sent that command since `8ef164c1`, when log ends moved into heartbeats. They still caught their mutants, but only by timing. They now blank the log end in each heartbeat.

We found it as a constructor that only tests called. We then listed every rule of the simulated network that stops no message in the scripted tests of `simulation`, `replication`, `control` and `records`. The other ten are precautions, or expect no message.
