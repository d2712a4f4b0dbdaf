# An alias's move after a separate reindex took down the target's own document

**Found by** the indices' tester, a model. Case: `an-alias-move-after-a-separate-reindex-takes-down-the-targets-own-document`.

**How it showed.** Index b had an id 1 of its own, and that id was taken down in a. After a reindex with `lineage=separate`, the move of a's alias joined the two, and took b's document down for good.

**Cause.** The check of an implied join exempted a whole index that was on record as a copy, whatever else it held.

**Fix.** It exempts a document, and only if its version says that a reindex brought it from the other lineage.

**Cost.** If a copied document has been edited since, the move needs `_lineage` first.

**It came back** when swaps began to compare everything in a target that had documents: [the catch-up carried the takedown](a-catch-up-deletes-a-separate-copys-own-document.md) before the check.

**Test.** `ImpliedJoinsTest`.
