# Slow controllers and two replicas down refuse every search, whatever its timeout

**Found by** the tester of the record, a model. The case has this file's name.

**How it showed.** The controllers were well, but 90 ms away. Once two replicas had died, every search got 503, even with `timeout=3s`. Listings, and so backups and lists of takedowns, failed alike.

**Cause.** The last replica has no peer, so only the marks can prove it. `MarkReader` gave every read 75 ms at most.

**Fix.** The read that follows a replica's decline waits for 2 s, while the search or listing goes on. Other reads are as before, so the peak without controllers is too.

**Still open within the default deadline.** A replica that has declined is asked again after 30 ms, when such marks have yet to come, and a third time only after 240 ms more. We tried starting the patient read with the batch, which did not help for that reason. To wait for the marks instead would hold every search of a lost shard until its deadline while the controllers are away.

**Tests.** `DistantControllersTest`, in which `andWithinTheDefaultDeadline` is expected to fail.

**Cost.** None but for reads that stay open longer after declines.
