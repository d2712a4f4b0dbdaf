# Overtaken writes get 500, or no credit, while a replica is away

**Open. Found by** a tester, a model, on three real nodes with too few cores, one of them paused. Bulks of the same 2,000 ids were sent at once, and took longer than a claim's 100 ms.

| bulks at once | all nodes up | one paused |
| --- | --- | --- |
| Two of puts and two of deletes | No 500 in 24,000 items | 148 got 500. Before the claims, none did. |
| Three of puts of new ids | Each of 6,000 ids was `created` once. | All three said `updated` for 42 of 6,000 ids, and for 111 of 10,000 in another run. |
| Two of puts of new ids | | Each of 10,000 ids was `created` once. |

**Cause.** An overtaken write begins afresh only if all three replicas say that they never showed it. With one away it must stand where it is, and gets 500 if a rival left another occupant.
The missing `created` is explained by reading alone: the second put overtakes the first, and the third reads the first and overtakes the second. Each overtaken one leaves the credit to its rival, though the third claims none. [Sparing the second was wrong elsewhere](../exact-existence.md#what-the-simulation-found).

**Test.** `OverlappingWritesTest.aPutThatADeleteOvertakesIsAnsweredWithAReplicaPaused`, which is expected to fail. The missing `created` has none.
