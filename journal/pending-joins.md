# Pending joins

## The problem

`JoinCheck` looked for documents that a join would take down, and the join came later. A put in between was acknowledged and destroyed. So was one between the join and its settlement.

## The design

`ImpliedJoins` records a `PendingJoin` before the check, in a new view. A put that settled earlier is found by the check. Any other has a coordinator that knows of the join, and its `JoinGate` reads the id in the other lineage before it answers. So it does for a read or a conflict that would show a document. The record goes when the lineage is settled.

The joining coordinator renews it every 3 s, and any coordinator ends one that is 10 s old. That gives the lineages new revisions, so the controllers reject a late join. Safety rests on no clock.

## Options

Only the last was built.

| option | why not, or why |
| --- | --- |
| Check twice | It only narrows the gap. |
| Refuse all puts meanwhile | The check reads every takedown, so a reindex would stop its source's writes for that long. |
| Look before the put | It could refuse with a 503, but misses a put that was sent before the join began and settles after it. It would need the next as well. |
| **Look after the put** | One mechanism. The put is stored by then, so it gets a 500. |

`BeginJoin` changes views and not revisions. Otherwise two joins of one lineage would overtake each other before either was checked.

## Costs and limits

- One more command for each implied join, and two for a refused one. Implied joins, and restores beside other indices, wait for the end of an upgrade to feature version 6.
- Each call of writes or of reads by id looks at the catalog twice. During a join it also reads its ids in each index of the other lineage, and fails if one cannot be read. A document that will make the check refuse the join gets 503 until then. None of this has been timed.
- A put that got the 500 may still be found by the check, so that both fail. On three real nodes, 60 puts were aimed at a move: 11 got 201 and refused it, 23 got 500 and were taken down, and 26 got 500 and refused it.
- A restore's own takedowns are checked bundle by bundle, within a lineage that is already joined. A put that overlaps such a bundle can lose to it, as to any takedown.
