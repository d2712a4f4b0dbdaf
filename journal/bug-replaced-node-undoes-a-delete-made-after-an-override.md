# A replaced node undoes a delete made after an override

Case: `replaced-node-undoes-a-delete-made-after-an-override`, by the tester of the fixes to replication, a model. It is open.

**How it showed.** Only a node that was away had external version 5 of two documents when the operator trusted a node with version 1.
The first node was replaced and drained. One document was then deleted and the other put, both without a version, and both were acknowledged.
When the drained node was started, both went back to version 5. Without external versions the two writes stay.

**Cause.** A write without a version keeps the external version that it read, here 1, and versions are ordered by that before their stamps.
So the copy that [is now merged in](bug-node-that-misses-an-override-deletes-its-unreadable-files.md) wins. The build before that fix dropped a drained node's copy, and with it every write that only it had, which is worse.
That build shows this bug too if the node is not drained. A takedown is above every version, and is not undone.

**Why it is open.** No fix was tried. A stored version does not say whether its writer named the number. So members that refused a left-out version older than their own write would also keep a replayed version 3 over the left-out 5.
Nor could they refuse it from a node that still has its seat, or the three would differ for good. A fix needs another order of versions, which is part of every stored format.

**Test.** `LeftOutTest.aDeleteMadeSinceOutlastsAHigherExternalVersionThatWasLeftOut`.
