# A `noop` after an override is undone by the left-out copy

**Found by** an outside tester, a model. After `override trust`, an update got `noop` from the stale copy in place of the promised 503, and the returning replica undid it. Case: `a-noop-update-after-an-override-is-undone-by-the-left-out-copy`.

**Cause.** Only a write that was about to be stored met the check for left-out copies. So an update's 404 passed it too, and so did the 409 of a creation or of `if_seq_no`.

**Fix.** Every update ends in a conditional write, and `Proposer` makes the check before it judges the condition. See [the design](../final-noops.md).

**Test.** `OverrideRulesTest.noConditionHoldsOrFailsWhileACopyIsLeftOut` and `aDocumentThatOnlyTheLeftOutCopyHasIsNotFoundMissing`.
