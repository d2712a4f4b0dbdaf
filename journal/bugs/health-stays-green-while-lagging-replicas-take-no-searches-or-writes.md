# Health stayed green while lagging replicas took no searches or writes

Case: `health-stays-green-while-lagging-replicas-take-no-searches-or-writes`. Found by the history tester, a model.

**How it showed.** With one replica 20 s behind, and then with two behind and every put failing, health was green. A rolling restart would have stopped a replica that worked.

**Cause.** A seat that served and a heartbeat were enough for green. A replica knew that it was behind, but said so in a warning with no colour.

**Fix.** A replica that has been behind for 2 s without a break raises an alarm, which is yellow. Marks alone cannot show the second fault, since a write that gets no majority makes none. So each data node also names, in its heartbeat's `Fitness`, the peers that have left a question of its unanswered for 5 s. Followers ask every 3 s even when idle, so this needs no new message. `StatusReport` makes such a link yellow, and a shard red when no two of its replicas can store a write and answer each other. The node logs its silent peers too: before, a cluster could refuse every write with no line in any log.

**What was weighed.** Counting a replica that is behind as not started would have made health red with one away and one catching up, while writes succeed. The age of a mark at the controllers says little, since marks merge under load.

**What it does not see.** It takes up to 4 s to notice that a replica is behind, and 10 s for a silent link, by the periods in the code. So the case's script, which asks 10 s after the second lag began, may still see yellow. Two replicas that begin to lag at the same instant give yellow and not red, since they still answer each other. A fault that keeps only coordinators' writes from all three replicas leaves nothing to fetch, and so does not show.

**Cost.** A few bytes in a data node's heartbeat, in an added component that an older controller skips. Green returns up to 3 s later after a long pause.

**Test.** `HealthTest.oneLaggingReplicaIsYellowAndTwoAreRed`, `FitnessTest`, and in `FreshnessTest`, `aReplicaThatStaysBehindSaysSo`, `briefMarksRaiseNoAlarmHoweverManyThereAre` and `replicasNameAPeerThatTheyCannotReachThoughNothingIsWritten`.

**Since then.** Coordinators [report the replicas that their writes do not reach](health-is-green-while-all-replicas-lag-and-no-write-succeeds.md).
