# A healthy cluster said that a shard had no majority

Case: `proxy-pages-and-false-503`. A lead from testers, models, shown by the developer who took the leads, a model.

**How it showed.** On three healthy nodes, 24 items of `_mget`s of 9 MB documents got 503, and so did 266 of 600 puts with a `timeout` of 1 to 3 ms.

**Cause.** An operation took "no majority" as its reason when its survey began, and kept it after a majority had answered. Any wait counted, however short.

**Fix.** The reason holds only while the operation waits for a survey's majority or for the controllers, and has done so for 100 ms. Otherwise it gets 429.

**Cost.** A request with less than about 110 ms gets 429 even if the majority is really gone, and so does a read that loses it after the survey. Both are refusals. Replicas that are too busy to answer a survey for 100 ms still look like absent ones.

**Test.** `SlowAnswersTest`.

**Still open.** `norIsOneWhoseReplicasAllAnswerAfterItsTimeout` shows those slow replicas, and is expected to fail.
