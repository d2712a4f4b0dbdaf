# Adding an alias again after a swap loses acknowledged writes

**Found by** an outside tester, a model. Its case is `adding-an-alias-again-after-a-swap-loses-acknowledged-writes`.

Removing an alias and adding it again copied the retired index's deletes into the live one.

**Cause.** Only the lineage that a name had left was known.

**Fix.** The record has the index, and returning there is no move. See [the record of copies](../record-of-copies.md).

**Test.** `CopyHistoryTest.aNameThatReturnsToItsIndexMovesNothing`.
