# A partial copy forgets versioned deletes so a late put revives them

**Found by** an outside tester, a model. Its case is `a-partial-copy-forgets-versioned-deletes-so-a-late-put-revives-them`.

After a delete at version 5, a partial copy and its swap, a put of version 3 got 201.

**Cause.** A partial reindex walks by search, which finds no deletion record.

**Fix.** It also lists them, and copies the same ones as a whole reindex, unless the target is a separate lineage with documents of its own.

**Test.** `SwapsTest.aPartialCopyKeepsTheVersionsOfDeletes`.
