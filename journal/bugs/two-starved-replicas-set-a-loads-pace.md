# Two starved replicas set a load's pace

**Open. Found by** a developer, a model, in [a load on a hundred machines](../outrunning-a-replica.md#what-it-does-not-do).

**How it shows.** A load outruns one starved replica of a shard, but goes at the pace of the faster of two.

**Cause.** A write needs two replicas. Only moving one of the two to another node would help, and no load does that.

**Test.** `OutrunTest.norDoTheyThere`, which is expected to fail.
