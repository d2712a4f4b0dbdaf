# A replaced controller's disk kept text that receipts called erased

**Found by** a model that followed the manual as an operator.

**Cause.** Former holders were known by name, and the new machine had the lost one's.

**Fix.** [Folders have numbers](../replaced-folders.md). It costs a command for each replaced disk, and nothing in a search or write.

**Test.** `ErasureTest.aReceiptWaitsForTheDiskOfAReplacedNodeUntilItReturnsOrIsWiped`.
