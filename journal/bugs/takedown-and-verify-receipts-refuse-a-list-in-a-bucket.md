# Takedown and verify receipts refuse a list in a bucket

Case: `takedown-and-verify-receipts-refuse-a-list-in-a-bucket`. Found by a tester, a model.

**How it showed.** Both commands exited with 2 for a list at `s3://`.

**Cause.** They took only a path.

**Fix.** They take a `Location`, as `receipts` does.

**Test.** `BucketsTest.aListIsReplacedOnlyByOneThatHasAllOfIt`.

**Cost.** None.
