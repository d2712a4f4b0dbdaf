# A forced move or a new index fences no earlier holder

**Found by** the developer of [the record of copies](../record-of-copies.md), a model, by reading.

A cut-off coordinator could go on serving an alias from its last index, while the new one acknowledged deletes.

**Cause.** No handover was recorded with `catch_up=false`, or for the aliases of a new index.

**Fix.** Both record one.

**Test.** `CopyHistoryTest.aNameIsFencedAsWellIfItIsForcedOrComesWithANewIndex`, for the record only.
