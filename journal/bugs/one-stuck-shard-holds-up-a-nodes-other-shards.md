# One stuck shard held up a node's other shards

**Found by** a tester, a model, whose script was lost. The fixer of health, a model, showed it again in a simulated world.

**How it showed.** While one shard of eight could not be read, on a node that was behind or on its only running peer, that node caught up or recovered none of the others, or only those that came before it.

**Cause.** A pull takes all the shards of a group, and the next one began with the same failing read. A peer that declined was asked the same again for ever. A recovery counted a source only once every shard had been copied from it.

**Fix.** A declined read ends the pull. `Triage` then tries each of its shards alone, in turns with a pull of those that are known to be sound. A recovery finishes for the shards that it could copy, by the same rules.

**What is left.** A move copies all but the stuck shard, and takes its seat only once it has that one too, from either source.
That breaks no promise. With one sound source the move ends, as `StuckShardTest.aMoveTakesItFromTheOtherSource` shows. Otherwise two copies of the shard are failing, or the target's disk is, and recovery is promised only once faults end.
[The manual](../../docs/operations/membership.md#adding-losing-and-draining-nodes) states the wait.

**Cost.** After a failed read, each shard of that pull takes one pull of its own. While one stays stuck it is tried ten times a second, and a proof by that peer can wait 100 ms for it.

**Test.** `StuckShardTest`.
