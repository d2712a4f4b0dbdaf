# A revocation that failed half-way could not be repeated

Case: `a-revocation-that-failed-half-way-cannot-be-repeated`. Found by an earlier tester of the commands, a model, whose script was lost. The fixer of the commands, a model, reproduced it with the test below.

**How it showed.** One node's list could not be written. The second `credentials --revoke` said that there was no such key, and that list kept it.

**Cause.** The command looked only in the folder's own list, which it had written first, and it stopped at the first list or name that failed.

**Fix.** It always writes every list that it can, for all the names, and then reports the lists that failed. A name is unknown only if no list and no key file had it. Repeating `--key` also brings the nodes' lists up to date.

**Cost.** Nothing.

**Test.** `RewrittenFilesTest.aRevocationThatFailedHalfWayCanBeRepeated`.
