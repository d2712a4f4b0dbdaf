# A new command kills the controllers that are not yet upgraded

**Found by** the operator's tester, a model. Case: `deleting-a-reindexed-index-during-the-upgrade-kills-the-old-controllers`. No release had it.

**How it showed.** With one of three nodes upgraded from `5c2822c0` and leading, a `DELETE` of a reindex's source made both others exit with `unknown tag`. They could not start again on that release. So did a `PUT /{index}` with two former aliases, although it got a 400.

**Cause.** Each caller had to check the feature version before it gave a newer command, and two did not. The controllers rejected such a command only as they applied it, when the older ones had already had to read it.

**Fix.** `ControlClient` asks `CommandVersions` before it sends any order. Its switch has no default, so a new command does not compile until it names its version. The feature version never falls, so a node's own copy is enough. The deletion now succeeds without the check of its copy, and the creation gets a 400 that says to finish the upgrade.

**Cost.** None that users see.

**Test.** `UnfinishedUpgradeTest.aCommandThatAnOlderControllerCannotReadNeverEntersTheLog`, which failed before the fix.
