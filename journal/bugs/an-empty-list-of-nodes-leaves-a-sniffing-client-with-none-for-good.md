# An empty list of nodes leaves a sniffing client with none for good

**Found by** the clients' tester, a model. Case: `an-empty-list-of-nodes-leaves-a-sniffing-client-with-none-for-good`.

**Cause.** A coordinator that no controller answered knew no nodes, and gave that as a whole answer. The npm client took it for its pool.

**Fix.** `_nodes`, `_nodes/stats`, `_cat/nodes` and `_cat/shards` give 503 then. Health is still red, and says why.

**Test.** `StatusApiTest.anUnknownListOfNodesIsNoEmptyOne`.
