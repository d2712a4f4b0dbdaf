# `may-stop` counted on a node whose disk was stalled

**Found by** a tester, a model. The case is `may-stop-counts-on-a-node-whose-disk-health-calls-stalled`.

Health named the disk, the other nodes got leave, and takedowns failed once they had stopped.

**Cause.** `StopRule` asked only whether a node was up and had started. Health had a rule of its own.

**Fix.** Both use `Fitness.haveWorkingPair`, and a controller counts only if `letsVote`. A full disk counts against a stop only while the shard still takes puts, or a cluster of full disks could not be restarted onto larger ones.

**Test.** `RolloutTest` and `ChangingControllersTest`.

**Cost.** A rollout waits for a bad disk to be mended.
