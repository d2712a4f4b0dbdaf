# Paging two indices skips documents that share an id

**Found by** an outside tester, a model. Its case is `paging-two-indices-skips-documents-that-share-an-id`.

**How it shows.** Two indices have the ids 1 to 100. Paging both by a sort that ends in `_id` showed 167 of the 200 documents.

**Cause.** A hit's `sort` does not name its index, and `SearchPlan.of` gives every index the same exclusive bound. A page that ends between two twins loses the second.

**Fix.** Hits with the same values and id come in the order of their indices. The join keeps one hit more than the page, and a hit that ties with the next names its index in the extra value of its `sort` (`PlaceCursor`).
Later indices then start just before that id (`SharedIds`), so nothing that nodes exchange has changed. To name the index in every hit was simpler, but a coordinator of `5c2822c0` refuses the new value, and would have ended walks that have no twins.
The merge of hits also put a third twin anywhere among the others, so `HitOrder` now breaks that tie.

**Test.** `PagesTest.pagesOfSeveralIndicesAddUpToTheWhole`.
