# Health was green while no replica answered a coordinator's searches

Case: `health-is-green-while-no-replica-answers-a-coordinators-searches`. Found by the operator's tester, a model.

**How it showed.** A coordinator that got only searches was cut off from the replicas. Every answer lacked every shard, and health stayed green.

**Cause.** Only writes and reads by id made a coordinator report a silent replica.

**Fix.** The query path already probes a silent leaf until it answers. After 4.5 s the coordinator now reports it, if it still has a seat, and health is yellow.

**Cost.** A node that is down is also named by each coordinator that searches. Health is yellow and not red, however many replicas are silent. Pages of a backup report nothing.

**Test.** `ClusterWideFaultHealthTest.healthNamesAReplicaThatLeavesSearchesUnanswered`.
