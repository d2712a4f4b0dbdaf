# Controllers that returned after `accept-loss` led again

**Found by** a tester, a model. The case is `controllers-that-return-after-accept-loss-lead-again-and-show-taken-down-documents`.

The copy was from before a change of all the controllers. When the lost ones came back there were two leaders. Searches showed taken-down documents, and acknowledged settings were lost.

**Cause.** Only a call of Raft told a controller of a later era, and none reached these. Nodes followed any leader, and replicas took any evidence.

**Fix.** [Only the latest era counts](../one-era-and-one-set.md), at controllers, nodes and replicas.

**Test.** `ReadmissionTest`, `RandomLossesTest`, and the mutants `old-era-still-votes`, `node-follows-an-old-era` and `old-era-evidence-counts`.

**Cost.** None that shows.
