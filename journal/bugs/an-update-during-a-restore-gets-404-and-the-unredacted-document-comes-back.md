# An update during a restore gets 404, and the unredacted document comes back

**Found by** an outside tester, a model. Ten of twenty redactions got a final 404 because their documents had yet to be restored. Case: `an-update-during-a-restore-gets-404-and-the-unredacted-document-comes-back`.

**Cause.** `RestoreGate` guards writes, and the 404 came from the read before.

**Fix.** The update's objection stands only once `Write.checking` has passed the gates on the same version. See [the design](../final-noops.md).

**Test.** `UpdateApiTest.noUpdateIsAnsweredWhileWritesAreRefused` and `aDocumentThatIsRestoredJustAfterItsUpdateFoundNoneIsUpdated`.
