# A half-upgraded cluster takes a search analyzer that old nodes cannot build

**Found by** a tester, a model. The case is `a-half-upgraded-cluster-takes-a-search-analyzer-that-old-nodes-cannot-build`.

**How it showed.** An old coordinator failed the searches of a new index, or found other hits. It also refused the settings of one with the ready-made `edge_ngram`.

**Cause.** The gate on the feature version looked only at analyzers that index. And neither that filter nor `default_search_quoted` left a mark.

**Fix.** `Revision.isNeededBy` covers all three analyzers of a field and that default, and the filter leaves the mark. The cost is that such a mapping is refused until every node is upgraded.

**Test.** `AnalyzerSettingsTest` asks the gate about each misread setting.
