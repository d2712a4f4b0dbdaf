# A former member dropped last copies after an override that was not recorded

Case: `former-member-cut-off-during-an-unrecorded-override-drops-last-copies`, by a tester of fixes, a model.

**How it showed.** During an upgrade, a node that was being drained had the last copy of a takedown. It was cut off from the controllers while its shard was overridden.
When it heard from them again it dropped the shard, and the document stayed readable.

**Cause.** Below feature version 3, `EarlierOverrides` took a copy for handed over if the node was its former member at the last review, and is now no part of a group that is not overridden.
An override that began and ended between two reviews looked the same.

**Fix.** The view cannot tell the two apart, since an orderly move raises it too when its group merges. So the node now keeps every copy until the version has risen, and `Pooling` lets it go then.

**Cost.** A move during an upgrade ends as before, but frees no room at the former member, and `quillstone drain` and the receipts of those shards wait for the end of the upgrade.

**Test.** `EarlierOverridesTest.soDoesAFormerMemberThatSleptThroughOne`, which was marked `@KnownBug`. `anOrderlyMoveDoesNotWaitForTheUpgrade` demanded the very drop that is unsafe. Its replacement demands that the move ends, and that the copy goes after the upgrade.
