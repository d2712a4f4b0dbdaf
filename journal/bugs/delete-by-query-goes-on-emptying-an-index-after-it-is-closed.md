# A job goes on emptying an index after it is closed

**Found by** an outside tester, a model (case `delete-by-query-goes-on-emptying-an-index-after-it-is-closed`). `_close` was acknowledged with 90 documents left, and none was there after `_open`.

**Cause.** Only the look-up of a name refuses a closed index, and a job followed its index by identity.

**Fix.** `IndexBinding` ends any job with 409 once one of its indices is closed. See [the design](../what-a-job-relies-on.md).

**Test.** `OvertakenJobsTest.everyKindOfJobStopsOnceItsNameHasChanged`.
