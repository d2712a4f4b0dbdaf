# The official Java client could not read `_stats` or `_nodes`

**How it showed.** `indices().stats()`, `nodes().stats()` and `nodes().info()` threw while they read the answer.

**Cause.** The client demands members that the answers lacked, and has a closed list of roles.

**Fix.** The answers have those members. `roles` has only OpenSearch's, and the attribute `roles` has Quillstone's own.

**Test.** `StockClientsTest.theJavaClientReadsTheStatus`.

**Cost.** A program that looked for `coordinator` or `relay` among `roles` must read the attribute.
