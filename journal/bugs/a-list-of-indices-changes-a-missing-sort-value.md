# A list of indices changes a missing sort value

**Found by** `SameHitsTest`, in a whole run of the tests.

**How it showed.** A hit of an index that lacks the sorted field showed `null` alone, and `-Infinity` in a list of indices. No release had this.

**Cause.** That index borrows the field of the others, and the value was written by the borrowed type.

**Fix.** Each hit is shown by the sort as its own index reads it, and a borrowed key by its `unmapped_type`. `search_after` already read those values.

**Test.** `SameHitsTest.aListOfIndicesChangesNoHitOrIsRefused`

**Cost.** None.
