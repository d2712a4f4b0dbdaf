# A former member drops last copies after an override that was not recorded

Open. Case: `former-member-cut-off-during-an-unrecorded-override-drops-last-copies`, by a tester of fixes, a model.

**How it showed.** During an upgrade, a node that was being drained had the last copy of a takedown. It was cut off from the controllers while its shard was overridden.
When it heard from them again it dropped the shard, and the document stayed readable.

**Cause.** Below feature version 3, `EarlierOverrides` takes a copy for handed over if the node was its former member at the last review, and is now no part of a group that is not overridden.
An override that began and ended between two reviews looks the same.

**Fix.** None was tried. The view cannot tell the two apart, since an orderly move raises it too when its group merges. Keeping every such copy would make each drain wait for the end of the upgrade.

**Test.** `EarlierOverridesTest.soDoesAFormerMemberThatSleptThroughOne`, marked `@KnownBug`.
