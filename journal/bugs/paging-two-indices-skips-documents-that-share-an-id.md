# Paging two indices skips documents that share an id

**Open. Found by** an outside tester, a model. Its case is `paging-two-indices-skips-documents-that-share-an-id`. No fix has been tried.

**How it shows.** Two indices have the ids 1 to 100. Paging both by a sort that ends in `_id` showed 167 of the 200 documents.

**Cause, as read.** A hit's `sort` does not name its index, and `SearchPlan.of` gives every index the same exclusive bound. A page that ends between two twins loses the second.

**Test.** `OpenBugsTest.pagingShowsBothDocumentsOfAnId`, which is expected to fail.
