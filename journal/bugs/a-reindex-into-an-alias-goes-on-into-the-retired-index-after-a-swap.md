# A reindex into an alias goes on into the retired index

**Found by** an outside tester, a model (case `a-reindex-into-an-alias-goes-on-into-the-retired-index-after-a-swap`). It reported 200 documents created, and the alias had 20 to 50 of them.

**Cause.** `dest.index` was looked up once.

**Fix.** Each try looks it up again through `IndexBinding`, and writes at that revision. See [the design](../what-a-job-relies-on.md).

**Test.** `OvertakenJobsTest.everyKindOfJobStopsOnceItsNameHasChanged`.
