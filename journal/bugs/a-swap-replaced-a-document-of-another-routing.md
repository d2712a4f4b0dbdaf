# A swap replaced a document of another routing

**How it showed.** After a reindex, one tenant put an id into the copy and another put it into the source. The swap succeeded, and the first document was gone. So was the source's, after a reindex that passed over such a conflict.

**Cause.** No write of a catch-up was checked for its routing, and the conflict did not leave the copy unready.

**Fix.** Both refuse the swap: see [the rules](../document-routing.md#the-rules).

**Test.** `RoutedCopiesTest`.

**Cost.** One comparison for each document that a swap carries over.
