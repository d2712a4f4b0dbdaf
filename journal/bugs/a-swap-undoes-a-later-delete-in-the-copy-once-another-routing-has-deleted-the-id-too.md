# A swap undoes a later delete in the copy, once another routing has deleted the id too

**Open. Found by** a tester, a model. The case has this file's name.

**How it shows.** After a reindex, an id is put with one routing in the source. The copy gets a delete with that routing, and then one with another. The swap succeeds, and the document is back.

**Cause.** `Comparison.deletesAnothers` trusts the routing of the copy's last deletion record, which a delete that found nothing has replaced.

**Test.** `RoutedCopiesTest.aSwapUndoesNoDeleteInTheCopyThatAnotherRoutingsHasFollowed` is expected to fail. No fix has been tried yet.
