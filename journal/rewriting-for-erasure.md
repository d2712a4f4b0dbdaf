# Erasure rewrites segments, and old edits go within a day

Any half hour brings a takedown to every large segment, so a pass rewrites the node's whole index. We looked for a way to erase in place.

| option | why not |
| --- | --- |
| Zero the source and the row in place | The postings hold every word with its position, so the text can be read back from them. |
| Zero the postings too | A document's entries are spread over hundreds of lists, bit-packed beside its neighbours', and its rare words are in the dictionary. Files would no longer be immutable, and each checksum would need a crash-safe update. |
| A key for each document, destroyed on a takedown | Postings are shared by all documents, so they cannot be encrypted under one's key. |
| Small segments, so that fewer are hit | With 540 takedowns to a shard in half an hour, segments would need under 1,000 documents for most to escape. Each segment costs every search. |
| **Rewrite, and let the operator choose the period** | [The manual](../docs/guides/takedowns.md#erasure) gives the period that keeps it under 3% of a core. |

The merge itself does it, with no second code path. A pass takes the tainted segments smallest first, joins as many as the heap and the disk allow, and commits after each,
so the disk needs room for one segment and not for a second index.

## Edits and plain deletes

Each segment's entry in the manifest has the time at which its first document died. The merge policy rewrites it 20 hours later. A segment with nothing dead has no time, so an idle
node rewrites nothing, and a node with takedowns has rewritten its segments long before. A fixed daily pass would have needed its own stored time, or a node that restarts
every day would never have run it. A stored time that lies in the future counts as expired, so a clock that is set back cannot keep text.
