# `accept-loss` forgot the old disks of nodes that had joined later

**Found by** a tester of overrides, a model.

A node joined after the controllers' log was copied, and held a document. Then it started on a new folder, or was lost, drained and left the list. Health named its old disk. After `accept-loss` from that copy the warning was gone, and a receipt said `erased` while that disk had the text.

**Cause.** Only the controllers knew of replaced folders, and of former holders that are no members.

**Fix.** The [kept catalog](../kept-catalog.md) names both. A node that the copy never saw start, and that starts without a log, counts as having replaced its folder.

**Cost.** Two short lists in each data node's file. After a loss those disks hold up the receipts of every shard, and not only of those that they held.

**Tests.** `ForgottenDisksTest`.
