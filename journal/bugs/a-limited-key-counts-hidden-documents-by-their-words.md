# A limited key could count the hidden documents that have a word

**Found by** a model that reread the manual's warnings ([Y21](../warnings-reread.md)). It has no script.

**How it showed.** A key could read only a filtered alias. The cursor in a visible hit's `sort` held the number of all documents with each word of the query. Scores and the choices of `more_like_this` told the same.

**Cause.** Statistics were the whole index's.

**Fix.** If the key may not name the index itself, the filter is `secret`. Such a search takes nothing from the cache of statistics. Its `Task.Expand` counts the query's terms and their fields' totals among the filter's matches, so it scores exactly as an index of only those would. `more_like_this` counts there too. Other keys keep OpenSearch's scores and the cache.

**What failed.** At first the cursor still held the count of a fuzzy word of the filter itself, which the test found. Those terms now count one holder each. Encrypting the cursor was not tried, since scores would still tell.

**Cost.** Each scored search of such a key has one more round, which runs the filter and reads the length of each match. It was not timed. A later page brings its statistics along. Until the cluster has feature version 5, all keys get the whole index's scores.

**Not covered.** `_version` and the metrics still show that other writes happen, and a search's time may depend on hidden documents.

**Test.** `SecurityTest.aLimitedKeysAnswersAreTheSameWhateverIsHidden`; random filters and terms in `AgainstBruteForceTest`.

**Still open.** `VersionNumberTest` shows what `_version` tells, and is expected to fail.
