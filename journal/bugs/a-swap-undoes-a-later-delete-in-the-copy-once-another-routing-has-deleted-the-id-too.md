# A swap undoes a later delete in the copy, once another routing has deleted the id too

**Found by** a tester, a model. The case has this file's name.

**How it showed.** After a reindex, an id was put with one routing in the source. The copy got a delete with that routing, and then one with another. The swap succeeded, and the document was back.

**Cause.** `Comparison` excused a deletion record of another routing. But a record has only the routing of its last delete, and the same happens if another routing's document is put and deleted in between.

**Fix.** The exception is gone, so the swap gets "written in both".

**Tests.** `RoutedCopiesTest.aSwapUndoesNoDeleteInTheCopyThatAnotherRoutingsHasFollowed`, and the one after it.

**Cost.** An operator who clears a clash of routings by deleting the copy's document must also write the id alike in both. The first refusal now says so.
