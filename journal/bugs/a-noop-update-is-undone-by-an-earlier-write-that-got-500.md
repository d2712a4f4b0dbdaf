# A `noop` is undone by an earlier write that got 500

**Found by** an outside tester, a model. An update to `public` got 500 and reached one replica. An update back to `sealed` got 200 and `noop`. The document then became `public`. Case: `a-noop-update-is-undone-by-an-earlier-write-that-got-500`.

**Cause.** The noop was only a read, so nothing outranked the abandoned write. Neither the checker nor the simulation sent noops.

**Fix.** A noop stores its version again under a new ballot. See [the design](../final-noops.md).

**Test.** `BallotRulesTest.aWriteThatWasGivenUpOnDoesNotUndoALaterNoop`, and `OverrideRulesTest.aNoopTakesItsDocumentIntoTheEpochOfAWriteThatWasGivenUpOn`.
