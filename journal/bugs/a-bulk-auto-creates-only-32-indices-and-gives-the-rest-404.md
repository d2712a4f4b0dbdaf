# A bulk auto-creates only 32 indices

**Open. Found by** the clients' tester, a model. Its case is `a-bulk-auto-creates-only-32-indices-and-gives-the-rest-404`. No fix has been tried.

**How it shows.** Of one bulk's puts into 40 new indices, 8 get 404 `no such index`, which shippers do not retry.

**Cause, as read.** `Indices.afterCreating` stops at `MAX_CREATED_BY_A_REQUEST`, and does not say so.

**Test.** `OpenBugsTest.aBulkCallsNoIndexAbsentThatItMayCreate`, which is expected to fail.
