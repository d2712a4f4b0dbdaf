# `accept-loss` from a copy older than a change of controllers never ended

**Found by** a tester, a model. The case is `accept-loss-from-a-copy-older-than-a-change-of-controllers-never-ends`.

The controllers said for ever that they were taking the catalog, though every node ran.

**Cause.** A node with no state answered a recall, and asked for the status, only among the controllers that it had stored, which were the lost ones.

**Fix.** It answers and asks [every one that it addresses](../one-era-and-one-set.md).

**Test.** `RandomLossesTest`, whose nodes remember the lost set, and `InspectionsTest`.

**Cost.** Before a node has joined, its status may take 0.7 s longer.
