# An alias shows a hidden document that is put between two rounds of a search

**Found by** a tester, a model. Its case is `an-alias-shows-a-hidden-document-that-is-put-between-two-rounds-of-a-search`.

**How it showed.** Under `must_not` of a fuzzy word or an open phrase, one search in five showed a document with a new spelling.

**Cause.** One round listed the terms that fit, and the ranking pinned a later snapshot.

**Fix.** `WholeFilters` makes a `Query.Fuzzy` or a wildcard of each, which a shard matches in the snapshot that it ranks. See [the design](../strict-reading.md).

**Test.** `HiddenDocumentsTest`

**Cost.** Such a filter saves a round, but walks each segment's dictionary whenever it is bound, and the young table does not rank it. A fuzzy word keeps the gap until every node is upgraded.
