# Health was green while failing disks refused every write

Case: `health-is-green-while-failing-disks-refuse-every-write-and-takedown`. Found by the core tester, a model.

**How it showed.** With every fsync failing on two of three data nodes, each put and takedown got 500, and health was green with no warning.

**Cause.** A node reported its disk only while one call had lasted 2 s. A call that fails does so at once, and both the probe and the log's retries kept the failure to themselves.

**Fix.** `FileDisk` remembers a failed change of a file until that file has been made durable, or for 10 s after the last failure. The node reports it as yellow, with the cause. A data node also says so in its heartbeat's `Fitness`, so a shard with two stalled or failing disks is red. The probe, which writes every 3 s, shows the fault on an idle node.

**What was weighed.** Letting any success clear the failure would flap: the log's retry cuts its file and appends before each sync, and those steps may succeed.

**Cost.** None on the path of a write but a look-up in an empty map after each sync. Two stalled disks of one shard are now red, where they were yellow.

**Test.** `HealthTest.oneFailingDiskIsYellowAndTwoAreRed`, `FileDiskTest.aFailureStandsUntilThatFileIsDurableOrItIsLongAgo`, and `FitnessTest`.
