# A swap serves from both indices while two nodes lack the controllers

**Found by** a tester, a model. Its case is `a-swap-serves-from-both-indices-while-two-nodes-lack-the-controllers`.

Two cut-off nodes showed a document through an alias after its acknowledged delete.

**Cause.** The old index was fenced only for the operator's answer.

**Fix.** The move records a handover, and the new index takes no put or delete until some coordinator has fenced the old one. See [the record of copies](../record-of-copies.md).

**Test.** `CopyHistoryTest.aNamesLastIndexIsOnRecordUntilItHasBeenFenced`, for the record only.
