# A healthy cluster said that a shard had no majority

Case: `proxy-pages-and-false-503`. A lead from testers, models, shown by the developer who took the leads, a model.

**How it showed.** On three healthy nodes, 24 items of `_mget`s of 9 MB documents got 503, and so did 266 of 600 puts with a `timeout` of 1 to 3 ms.

**Cause.** An operation took "no majority" as its reason when its survey began, and kept it after a majority had answered. Any wait counted, however short.

**Fix.** The reason holds only while the operation waits for a survey's majority or for the controllers, and has done so for 100 ms. Otherwise it gets 429.

That still took replicas for absent that were too busy to answer a survey for 100 ms. So a replica now counts as present if any reply of its own has come in the last 500 ms, even a late one, unless it has said that it cannot serve the shard.

**Cost.** A request with less than about 110 ms gets 429 even if the majority is really gone. So does one that ends within 500 ms of the loss, and a read that loses the majority after the survey. All are refusals. A replica that says nothing at all for 500 ms cannot be told from an absent one.

**Test.** `SlowAnswersTest`.
