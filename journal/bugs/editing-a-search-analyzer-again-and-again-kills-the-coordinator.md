# Editing a search analyzer again and again kills the coordinator

**Found by** an outside tester, a model (case `editing-a-search-analyzer-again-and-again-kills-the-coordinator`). A node of 512 MB ran out of heap after 83 edits of 100,000 stop words.

**Cause.** The cache of built analyzers kept 4,096 of any size. Each also kept, for every thread, buffers as long as its longest value.

**Fix.** `BuiltAnalyzers` keeps an analyzer while a mapping that used it is in memory, and the limit on the catalog counts those by their definitions. The rest share a 64th of the heap. A thread drops its buffers after a value of over 16,384 characters.

A cache bounded by weight alone was rejected: once the live analyzers outweighed it, each document would wait seconds for one to be built again.

**Test.** `BoundedAnalysisTest`, the first two.
