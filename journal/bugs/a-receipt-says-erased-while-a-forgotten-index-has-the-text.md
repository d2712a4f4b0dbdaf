# A receipt said `erased` while a forgotten index had the text

Case: `after-accept-loss-a-new-receipt-says-erased-while-every-node-has-the-text`, by a tester, a model.

**How it showed.** `accept-loss` gave up the creation of a copy, whose folder stayed on all three nodes. A takedown made afterwards got a signed `erased`, with the text in each of those folders.

**Cause.** A pass erased the indices that the controllers know, and counted as complete. Nothing tells which lineage a forgotten folder was of.

**Fix.** While such a folder exists, the stores still erase, but no pass or purge of that node counts as complete (`ErasureTurns`). Nothing deletes the folder, which may be the only copy of some writes. Once the operator has moved it, receipts close without a restart.

**Cost.** Until then the receipts of all that node's shards wait, whatever their lineage. Health names the folder and says so.

**Test.** `IndexRouterTest.noErasureIsCompleteUntilSuchAFolderIsGone` failed first. The tester's case passes.
