# Six swaps get 200 though the receiver lacks a write

**Found by** a tester, a model, who was trying to break [the record of copies](../record-of-copies.md).

| sequence | cause | state |
| --- | --- | --- |
| A rollover's indices are merged, and the older version of an id wins. | Sources went in order of name. | Fixed: they go by age, and a write index last. |
| An emptied copy is filled with `conflicts=proceed`, and swapped in empty. | The run counted as finished. | Fixed: it does not if it passed over a document unasked. |
| A restored index is filled and swapped in, with a deleted document. | Only recent deletes were carried. | Fixed: all are. |
| The alias reaches a stale copy by way of a rollover to an empty index. | The home that it left is forgotten once the new one is its relative. | Fixed: the copy is stale for the name, so all of it is compared. |
| A swap back follows `_update_by_query` on the retired index. | That job's writes look like a client's. | Fixed: a difference refuses the swap. |
| The index is deleted, created with its alias, and filled from a stale copy. | A new index is of no family. | Fixed: a creation passes the gate, and the reindex is refused. |

**Test.** `CopyHistoryTest`, from `aNameReachesNoStaleCopyByWayOfARollover` on, and `RandomOperatorTest`. The restored index has only the finder's script.
