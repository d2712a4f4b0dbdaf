# A repeated `copy_to` target killed the coordinator

**Found by** the tester of memory, a model. Its case is `a-mapping-that-repeats-a-copy-to-target-kills-the-coordinator`.

**How it showed.** 495 fields each named one target 300 times, and it had 495 sub-fields. The first put ran its coordinator out of heap.

**Cause.** `Mapping.fieldsByPath` copied the target's fields for each mention of it. Nulls and values that are not indexed also escaped the limit of values, so their work had no bound.

**Fix.** The mentions share one list, and `DocumentRoom` counts every reading of a value. Dropping the repeats would have changed how stored documents are scored once they are indexed again.

**Test.** `CostlyMappingTest`.
