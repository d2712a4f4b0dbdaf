# An older export replaced a newer one

Case: `overlapping-receipts-exports-put-an-older-list-over-a-newer-one`. Found by the operator tester, a model.

**How it showed.** An export that was paused between checking the old list and replacing it overwrote a later export's list, which had one more takedown.

**Cause.** The check and the replacement were not one step. `credentials` had the same gap, in which a revocation could be undone.

**Fix.** Both commands hold a lock file from the read until the replacement.

**Cost.** An empty hidden lock file stays beside the list, and in the folder of credentials.

**Test.** `CommandLineTest.anExportWaitsForAnotherAndKeepsWhatThatOneWrote`. The lock in `credentials` has no test of its own.
