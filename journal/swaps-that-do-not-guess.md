# Swaps that do not guess

## The problem

Nine cases, most with no fault, lost a write or showed a takedown because a swap assumed what it could not know: who wrote last, whose document it was, or what the operator meant.

## A deletion in favour of no copy

No node can tell a reload from a swap after a lost reindex, and [two refusals](bugs/a-swap-follows-a-reindex-that-is-not-yet-on-record.md) broke the reload. So the deletion can be undone.

| question | chosen | rejected |
| --- | --- | --- |
| What is kept | An ordinary closed index under a new name. Opening, reindexing, takedowns, erasure and deletion need nothing new. | A hidden phase, with a call to undo it. |
| When it goes | After a day by the leader's own timer. | A time in the command, by which a wrong calendar would delete it at once. |
| Frequent reloads | The last three of a lineage, and none on a disk that is short of room. | All for a day, which an hourly reload multiplies by 24. |
| The two earlier refusals | They stay: an empty receiver, and a silent coordinator. | Deleting them. They spare an outage, and are promised. |

*A wrong guess:* only the catalog knows an index's name. Each store's manifest does too, and a node refused to start. The first mend compared a prefix with the index's number, and failed for all but the first index.

## An id that was written in both

Two collections' writes are ordered only by a view that both were moved to. Without one the swap is refused. A wall clock would give an order, but no promise may rest on one. What the source is given during the swap is known to be the later, so live writes do not bar it.

## A rollover

| option | against it |
| --- | --- |
| Join, with the usual check | Built first, and undone. The check cannot fail for an empty index, so a script whose indices number their documents anew had unrelated ones erased. I had taken it for the same risk as a whole move's, but here the old index stays in service. |
| Refuse if the old index has a takedown | A nightly rollover stops after the first takedown, and a later one is missed. |
| Each put looks in the alias's other lineages (chosen) | A year of daily indices costs each put 365 reads, unless they are joined. It can lose nothing, and covers aliases that were rolled over before the upgrade. |

## A delete through an alias

It is refused while another index of the alias shows the id. Deleting in all of them was rejected: they may be unrelated, a condition holds in one only, and a delete in a copy that awaits its swap would count as a client's write there.

After a rollover it also [waits for every replica of the former write index](bugs/a-put-from-before-a-rollover-shows-after-a-delete-through-the-alias.md), once.

## Limits

- A put through a rolled-over alias still leaves the earlier index's version, as in OpenSearch.
- A reindex does not look for the takedowns of an alias's other lineages, so it refuses such an alias as its target.
