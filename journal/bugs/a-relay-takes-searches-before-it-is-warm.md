# A relay takes searches before it is warm

**Found by** a tester of fixes, a model, from a developer's lead. A node with the role `relay` and without `data` was restarted under searches.
It asked its leaves for hundreds of shards while its `GET /` gave 503, though the manual says that searches are routed around a node that is warming up. No answer was wrong or partial at that light load.

**Cause.** Only the data role waited for the warm-up, so a relay without it listened as soon as it had joined.

**Fix.** The relay waits for the warm-up too. It still starts before the node's coordinator, whose first searches may go through it.

**Cost.** Such a relay takes its first search up to 2 s later, or 12 s on one core. A coordinator on the same node starts that much later.

**Test.** `ColdRelayTest`.
