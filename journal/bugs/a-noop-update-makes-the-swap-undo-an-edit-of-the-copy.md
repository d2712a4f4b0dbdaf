# A noop update makes the swap undo an edit of the copy

**Found by** a tester, a model, who was trying to break [the record of copies](../record-of-copies.md).

A document was redacted in the copy, and got a `noop` in the source. The swap brought the old text back.

**Cause.** A noop stores its version under a new ballot, which the catch-up took for a write.

**Fix.** A stamp cannot tell a noop from an update, so the swap is refused for either if the copy has its own, different write.

The finder's script gives no verdict on a refusal. Its replacement demands that a refusal changes nothing, follows its advice, and then demands the swap and both edits.

**Test.** `CopyHistoryTest.aNoopUndoesNoEditOfTheCopy`.
