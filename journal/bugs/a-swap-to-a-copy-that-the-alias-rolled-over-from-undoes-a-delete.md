# A swap to a copy that the alias has rolled over from undoes a delete

**Found by** seed 11,636 of `RandomOperatorTest`, with trades and guests. It looked like the known case of a delete that got 404, but a put before the delete leaves the same state.

1. `a` is reindexed into `b`, which gets the alias and takes a put of an id.
2. The alias rolls over to the unrelated `c`, where that id is put and deleted.
3. `c` is reindexed into `a`, and swapped with it.
4. `a` is swapped with `b`, along the edge of step 1. The old document is back.

**Cause.** `b` is stale for the name, so step 4 compares everything. But it let whatever clients had written to `b` since step 1 stand, as an edit of the copy, unless `a` had a later version. That trusts `a` to have the delete's record, and it may not: the swap of a partial copy carries nothing, and a reindex passes over an id for which the target has an older record.

**Fix.** Once a name has gone on without a copy, and its source has been filled or retired since, no document of the copy that the source lacks counts as an edit. The swap is refused and names the id. Handing the records on was rejected: it would take three more cases, and a check would have to write.

**Test.** `RolledOverCopiesTest`, with a whole and a partial copy.
