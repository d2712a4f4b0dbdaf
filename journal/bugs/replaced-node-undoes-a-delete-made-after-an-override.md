# A replaced node undoes a delete made after an override

Case: `replaced-node-undoes-a-delete-made-after-an-override`, by the tester of the fixes to replication, a model. Another fixed it, for overrides that the controllers record.

[Epochs](../epochs.md) have since replaced this fix, and closed what is called open below.

**How it showed.** Only a node that was away had external version 5 of two documents when the operator trusted a node with version 1.
The first node was replaced and drained. One document was then deleted and the other put, both without a version, and both were acknowledged.
When the drained node was started, both went back to version 5. Without external versions the two writes stay.

**Cause.** A write without a version keeps the external version that it read, here 1, and versions are ordered by that before their stamps.
So the copy that [is now merged in](node-that-misses-an-override-deletes-its-unreadable-files.md) wins. The build before that fix dropped a drained node's copy, and with it every write that only it had, which is worse.
That build shows this bug too if the node is not drained. A takedown is above every version, and is not undone.

**Fix.** While any copy is left out, a plain write gets a *provisional* stamp. When a replica has such a write and meets an earlier version with a higher number, or the reverse, it logs the write again with that number.
That is the version that the write would have had without the loss. It is greater in the old order, so the index, the log and every peer need no new rule. A write that named a lower number still yields to the left-out one.

`Renumbering` does this for all that enters the log, and `Salvager` for a damaged segment that can be read again. The two versions take turns by id, since both could otherwise pass their look-ups at once.
A coordinator that hears of each from a different replica settles the plain write, and surveys again.

**What we did not choose.** No other order of versions would do. The plain write at 1 must beat the left-out 5, that must beat a replayed 3, and the 3 must beat the plain write.
Renumbering only on the returning node would lose the writes made while its peers take its copy. Refusing plain writes while a copy is left out would make an override useless when that node is lost for good.

**Cost.** No format changes shape. A provisional stamp is told by 24 bits of its random number, which leaves 40 to break ties. One stamp in 16 million of an earlier release has those bits by chance, and that matters only if it meets such a version.
While a copy is left out, as for some seconds after an upgrade, a plain write costs each replica one more look-up, and writes of one id are logged one at a time. A document's `_version` may rise with no write.

**Still open.** A write that was made while the controllers had no record of the override is not provisional: under an earlier release, or until the upgrade has ended. Nothing stored says whether its writer named the number, so it cannot be decided.
We did not mark every write during an upgrade. Nodes of the earlier release would not renumber, and could show the two versions by turns. `RenumberingTest.aPlainWriteAlsoStaysIfTheOverrideWasNotRecorded` shows it.

**Tests.** `LeftOutTest`, `RenumberingTest` and `SalvageTest`. A longer form of `noWriteIsUndoneWhileTheCopyIsMergedIn` passed in 300 seeds, and without the turns lost a write in one. `norIsOneWhoseLookUpOverlapsThatOfTheLeftOutVersion` forces that race.
