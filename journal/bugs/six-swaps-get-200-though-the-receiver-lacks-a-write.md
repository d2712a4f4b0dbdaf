# Six swaps get 200 though the receiver lacks a write

**Found by** a tester, a model, who was trying to break [the record of copies](../record-of-copies.md).

| sequence | cause | state |
| --- | --- | --- |
| A rollover's indices are merged, and the older version of an id wins. | Sources went in order of name. | Fixed: they go by age, and a write index last. |
| An emptied copy is filled with `conflicts=proceed`, and swapped in empty. | The run counted as finished. | Fixed: it does not if it passed over a document unasked. |
| A restored index is filled and swapped in, with a deleted document. | Only recent deletes were carried. | Fixed: all are. |
| The alias reaches a stale copy by way of a rollover to an empty index. | The home that it left is forgotten once the new one is its relative. | Open |
| A swap back follows `_update_by_query` on the retired index. | That job's writes look like a client's. | Open |
| The index is deleted, created with its alias, and filled from a stale copy. | A new index is of no family. | Open |

**Test.** The three `@KnownBug` tests of `CopyHistoryTest` show the open ones. The fixed ones have only the finder's script.
