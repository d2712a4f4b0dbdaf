# The console failed on ordinary mappings

Case: `console-fails-or-lacks-facets-on-an-ordinary-mapping`. Found by the tester of public reports, a model.

**How it showed.** With 17 keyword fields every search failed, and fields inside objects had no facet and no snippet.

**Cause.** One request held an aggregation for every field, where 16 are allowed, and only the top level of the mapping was read.

**Fix.** Facets are counted apart from the hits, 16 to a request. A request that is refused is split, so a field with too many values costs only its own facet. The whole mapping is walked.

**Cost.** A search in the console is at least two requests.

**Test.** `ConsoleFaultsTest`, whose mapping has 18 keyword fields, and its `fieldsInObjectsAndPastedTitlesAreLikeAnyOthers`. The split after a refusal has no test.
