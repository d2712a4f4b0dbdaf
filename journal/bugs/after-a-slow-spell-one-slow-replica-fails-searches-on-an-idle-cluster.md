# After a slow spell, one slow replica fails searches on an idle cluster

**Found by** a tester, a model. All three replicas were slow for 10 s, and 15 idle seconds later one alone was. Of 100 searches, 27 to 30 were partial.

**Cause.** Only searches paid the debts of `HedgeBudget`. With all three accounts overdrawn, the slow replica looked like its fellows, and the empty budget could not hedge it.

**Fix.** After 10 s without work the budget is as new. After any gap of 100 ms, a debt that all replicas share is dropped, so the next slow one stands out at once. Under a trickle of searches the first few that meet it can still go unhedged.

Letting every gap earn hedges was tried first. At one search a second it broke the bound of a tenth that `SlowReplicaGridTest` holds hedges to.

**Test.** `SlowReplicaTest.aSlowNodeIsAvoidedSoonAfterAllReplicasWereSlow`.

**Cost.** At most 40 searches' worth of further hedges after each 10 s of idleness.
