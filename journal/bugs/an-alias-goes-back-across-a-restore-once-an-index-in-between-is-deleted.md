# An alias went back across a restore once an index in between was deleted

**Found by** the tester of [the rule on moves back](a-backup-of-an-index-that-a-restored-copy-replaced-passes-for-current.md), a model. The case has this file's name.

**How it showed.** An alias went to a restored index, and then to a reindexed copy of that. With the restored one deleted, the move back to the original got a 200, and lost every write since the backup.

**Cause.** Only the deleted index had a record of the backup.

**Fix.** A reindex passes that record on even if the backup did not lag. It costs some 30 bytes in the catalog.

A backup of `6880e6d3` or earlier names no index, so its restore gets a record in the name of the backup itself. That form was not run on real nodes.

**Test.** `RestoredRelativesTest.anIndexThatARestoredCopyHasReplacedGetsItsAliasBackByNoWay`.
