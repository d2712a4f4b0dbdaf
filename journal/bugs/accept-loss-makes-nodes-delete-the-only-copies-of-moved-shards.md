# `accept-loss` made nodes delete the only copies of moved shards

Case: `accept-loss-makes-nodes-delete-the-only-copies-of-moved-shards`, by the operator's tester, a model.

**How it showed.** A controller's folder was copied, half of the shards were moved, and documents were written and taken down. Every controller's folder was then lost, the copy put back, and `override accept-loss` run, as `status` advised.
Health turned green. About half of the puts were gone, and half of the takedowns undone.

**Cause.** The controllers went on from the old placement. The nodes that the shards had moved to found that no group gave them those, and dropped them.
A data node [declares its copies](node-that-misses-an-override-deletes-its-unreadable-files.md) at every start, but only its first declaration counted.

**Fix.** A new era forgets who has declared. Every node must start again then, so each has its copies recorded as left out, and hands them over before it drops any.
The note that lets a node without the data role remove its files now names its era, and counts in no other.

**Cost.** As after an upgrade, a file with a bad sector is then kept until the operator deletes it, and a node without the data role keeps any files that it still has.
The members serve what they have while a copy is handed over, as after `override trust`.

**Tests.** `ControllerTest.afterAnAcceptedLossANodeKeepsCopiesThatNoGroupGivesIt` and `RetiredDataTest.andThoseOfAnotherEra`. `EarlierOverridesTest` has the handover.
