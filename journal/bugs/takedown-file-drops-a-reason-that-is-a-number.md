# A reason without quotes was dropped

Case: `takedown-file-drops-a-reason-that-is-a-number`. Found by the clients tester, a model.

**How it showed.** A line with `"reason": 20270114` got a receipt with no reason, which cannot be corrected.

**Cause.** A reason that was not text read as none.

**Fix.** Such a line is listed and left. A number would not keep its spelling.

**Cost.** Nothing.

**Test.** `CommandLineTest.takedownLeavesALineWhoseReasonItWouldDrop`.
