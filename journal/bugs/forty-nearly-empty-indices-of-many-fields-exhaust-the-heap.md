# Forty nearly empty indices of many fields exhausted the heap

**Found by** an outside tester, a model. Its case is `forty-nearly-empty-indices-of-many-fields-exhaust-the-heap`.

**How it showed.** A node of 512 MB ended at about the 38th index of 1,000 fields, each with one value.

**Cause.** Each field took 13 KB in the open write buffer and 2 KB in each segment, used or not. Nothing counted those, nor the five copies of each mapping that a node kept.

**Fix.** A buffer makes a field for its first value, and counts it. A segment opens a field when it is read, and the node keeps a bounded number open. Equal lists of fields are shared, and the stores' analyzers have one bounded cache. The controllers reject a catalog that the smallest heap cannot hold. [The design](../a-data-node-counts-what-it-builds.md) has the options.

**Test.** `StoreLimitsTest`, with `INDICES+COPIES`, `GrowingMappingTest` and `CatalogHeapTest`.
