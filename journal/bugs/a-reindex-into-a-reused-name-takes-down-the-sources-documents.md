# A reindex into a reused name took down the source's documents

**Found by** a reviewer of the design, a model. The case is `a-reindex-into-a-reused-name-takes-down-the-sources-documents`.

**How it showed.** An id had been taken down in a scratch index, which was deleted and created again. A reindex into it removed the source's document of that id.

**Cause.** An empty target was taken for one with no takedowns. Alias moves joined unchecked too.

**Fix.** `JoinCheck` refuses [any implied join](../lineage-identity.md#implied-joins) that would take down a live document. The first version missed an index that is created with former aliases, which the test found.

**Test.** `ImpliedJoinsTest`, and `LineageSequencesTest`.
