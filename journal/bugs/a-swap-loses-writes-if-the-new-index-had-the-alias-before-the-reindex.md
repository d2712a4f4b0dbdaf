# A swap loses writes if the new index had the alias before the reindex

**Found by** an outside tester, a model. Its case is `a-swap-loses-writes-if-the-new-index-had-the-alias-before-the-reindex`.

With a template's alias on both indices, the swap carried nothing over.

**Cause.** An alias older than the reindex was taken not to move.

**Fix.** The copy is only the name's guest, so the name passes when the source loses it. See [the record of copies](../record-of-copies.md).

**Test.** `CopyHistoryTest.aCopyWithATemplatesAliasCanBeDroppedOrSwappedInButGetsNoDeletesUnasked`.
