# A second upgrade after a rollback dropped every log

Cases: `second-upgrade-after-a-rollback-drops-every-log` and `old-build-joins-an-upgraded-cluster`. Found by the tester of the operator's tools, a model.

**How it showed.** An upgrade from f9b1651 was called off, and made again later. Every data node then dropped its log, and the cluster waited for an override. After a finished upgrade, nodes of f9b1651 could also start on their folders and join.

**Cause.** No format's version had risen, so f9b1651 opened the folders. It trimmed its log without moving the record of the beginning, which then looked like a lost file. And controllers that replay their log answer for a moment from a ledger of before the upgrade, which has no objection to an old node.

**Fix.** The `owner` file has version 3, so f9b1651 refuses a folder that this release has opened, before it touches a file. That also keeps it from skipping the manifest's list of damaged files and the log's doubted cursors.

A node with a folder that this release never opened could still join during that replay, and then ignored the controllers' objection. So a controller now gives no node its first state
until it has applied its whole log, once after each start or snapshot. Nodes that have joined are served as before.

**Not tried.** A follower that is cut off from the leader, and whose log ends before the upgrade's last entry, would still let such a node in. [It now stops](an-override-goes-by-one-controllers-view.md) when it hears the objection.

**Cost.** The way back to f9b1651 is the backup that the upgrade begins with. A node that starts with the controllers waits for their replay.

**Test.** `DataFolderTest.aFolderOfAnEarlierReleaseOpensAndThenKeepsThatReleaseOut`, and `ControllerTest.anOlderBuildIsNotLetInWhileTheControllerReplaysItsLog`, which was a known bug until the second fix.
