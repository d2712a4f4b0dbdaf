# A search of several indices showed every hit by the first index's mapping

**Found by** the answers' tester, a model. Its case is `fields-of-several-indices-are-read-by-the-first-indexs-mapping`.

**How it showed.** In `fields`, a fee of 7.75 was `7`, 3 April was 4 March, and a text was missing. The property below also met a 500, and a 429 for snippets of inner hits.

**Cause.** The request is parsed once by the union of the mappings, where the first index's field wins, and once by each index. Only the searches were kept of the latter. `fields`, and all of `inner_hits`, came from the union.

**Fix.** A `SearchRequest` keeps its `parts`. A hit is written by that of its own index, and each index's search for inner hits is made of its own part. The union now only checks the request and joins the answers. Queries, functions and outer snippets were already each index's own. Sorts, groups and aggregations need one type in all, and a bucket's date is printed in the first index's format.

**Cost.** A search holds one more parsed request for each index.

**Test.** `SameHitsTest.aListOfIndicesChangesNoHitOrIsRefused`, over random mappings and searches. All eight seeds failed before.
