# `GET /` named no cluster

**Found by** a tester, a model. Its `cluster_uuid` was always `_na_`, which OpenSearch gives only for a node that has not joined a cluster. Stock connectors read that field.

**Cause.** The answer was written before clusters had ids.

**Fix.** It gives the id that receipts and the header `Quillstone-Cluster` use.

**Cost.** The id can be read without a key, as the rest of that answer can. It grants nothing.

**Test.** `StatusApiTest.theRootNamesItsCluster`. No connector was run.
