# A second restore misses the takedowns of the first

**Found by** the tester of collections, a model. An index was backed up, deleted, and restored under another name. An id was taken down there. The same backup, restored again, served it.

**Cause.** A copy joined its lineage through the name in the backup. A lineage that ends with no takedown leaves no name, and another cluster never had it. So each copy began a lineage.

**Fix.** The first copy makes an unknown name a former name of its own lineage. The cost: an unrelated index that is later created under that name joins it, as with any name that is used again.

**Test.** `CollectionsTest.theCopiesOfAnIndexThatLeftNoTraceShareTheirTakedowns`.
