# A bad bit in a folder's number made it look replaced

**Found by** a tester, a model, as a lead. It has no case.

**How it showed.** A node whose `DATA/number` was damaged drew a new one. Receipts then waited for a replaced folder that did not exist, until an operator said that it was wiped.

**Fix.** The number has a second file, `number-spare`, and a start mends either from the other.

**Cost.** One small file. **Test.** `DataFolderTest.aFolderKeepsItsNumberThroughABadBitInEitherCopy`.
