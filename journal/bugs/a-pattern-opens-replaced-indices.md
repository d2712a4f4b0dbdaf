# A pattern opens replaced indices

**Found by** a tester, a model. It has no case, and no release had it.

**How it showed.** `POST /_all/_open` opened the indices that swaps had replaced, so searches by a pattern showed superseded documents.

**Cause.** They are kept as ordinary closed indices.

**Fix.** `_open` leaves one closed unless the request spells out its name.

**Test.** `MovedAliasesTest.anIndexThatASwapDeletedWithNoCopyCanBeHadBackWithoutItsLaterTakedowns`.

**Cost.** None.
