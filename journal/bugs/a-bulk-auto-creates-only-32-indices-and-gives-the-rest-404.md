# A bulk created only 32 indices, and gave the rest 404

**Found by** the clients' tester, a model. Its case is `a-bulk-auto-creates-only-32-indices-and-gives-the-rest-404`.

**How it showed.** Of puts to 40 new indices, 8 got `no such index`, which shippers do not send again.

**Cause.** `Indices.afterCreating` silently stopped at 32, and `AutoCreation` swallowed the reason for any creation that failed.

**Fix.** They are created 32 at a time, for up to 15 s. A put whose index is not created gets the reason: a 400 for a refusal, and a 503 where sending it again can help. A malformed put, or an update of an absent document, still leaves its new index. OpenSearch 3.9 was seen to do the same.

**What failed.** The first version gave `BulkRun` a list that it could not change, so a bulk that created an index and then added a field broke off. The test had empty documents, and the case showed it.

**Test.** `TemplatesTest.aBulkCallsNoIndexAbsentThatItMayCreate` and `noIndexIsCreatedOnWhichTwoTemplatesTie`.
