# A backup under a role dies when its credentials run out during a retry

Case: `a-backup-under-a-role-dies-when-its-credentials-run-out-during-a-retry`. Found by a tester, a model.

**How it showed.** The backup ended with 400 ExpiredToken.

**Cause.** The library signs all attempts of a call with the first credentials.

**Fix.** `ObjectStore` makes such a call anew, once.

**Test.** `BucketsTest.aCallIsMadeAnewOnceItsCredentialsHaveExpired`.

**Cost.** None.
