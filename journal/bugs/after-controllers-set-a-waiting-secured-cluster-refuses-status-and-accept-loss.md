# After a change of controllers, a waiting secured cluster refused every key

**Found by** a tester, a model. The case is `after-controllers-set-a-waiting-secured-cluster-refuses-status-and-accept-loss`.

Two of the three new controllers answered `status` and `accept-loss` with 503, for ever.

**Cause.** Until the join, the gossip of revocations asked the controllers of the settings, which were gone.

**Fix.** It goes by [the one set](../one-era-and-one-set.md) from the start, and asks every node that may be a controller. The introduction to a new node had the same fault: a controller that was replaced with the new setting was turned away by those that waited for it.

**Test.** `RevocationGossipTest`, and `ChangedControllersTest`.

**Cost.** None.
