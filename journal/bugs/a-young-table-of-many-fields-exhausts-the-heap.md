# Building the young table of an index with many fields exhausted the heap

**Found by** a developer, a model, with the sweep of limits: `ClusterLimitsTest` with `SHARDS+FILLED_FIELDS`.

**How it showed.** A node of 512 MB, with 2,500 documents of 1,000 fields, ended with `OutOfMemoryError` soon after a restart. The stores alone had passed on half that heap, since nothing searches them there.

**Cause.** A build keeps the terms of every field of every segment, each in blocks of 32 KB. Only one field's were bounded. Five segments took 200 MB. The first guesses, the shards' totals and the export to a rebuilt peer, were wrong: a histogram of the heap showed 5,000 `InvertedField`s.

**Fix.** `TableHeap` counts them all, up to a sixteenth of the heap and 256 MiB. An index that needs more is searched without a table, which changes no answer.

**Test.** `TableHeapTest`.
