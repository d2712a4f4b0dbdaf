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

## Holds

[Stages](staged-takedowns.md) have replaced these.

A restore brings takedowns to a lineage that it has joined already. They are in no index until they are written, so the gate has nowhere to look them up. A *hold* is a pending join that lists their digests instead. Only those that a relative lacks need one, so a restore of a cluster's own backup has none.

| option | why not, or why |
| --- | --- |
| Write them before the join | A target that reuses a name is in the lineage from its creation. |
| A conditional takedown in each relative | It is not atomic across several. |
| Hold every put of the relatives | A live index would take none while the takedowns are restored. |
| **Hold the ids** | Other ids are not affected. Every node is sent 5 KB for each hold. |

- A hold that ends well changes no revision, or the 32 bundles in flight would keep refusing each other. `CollectionCatalog.releases` tells the gate that one came and went during a call, and it then reads the ids again.
- If a write's outcome is unknown, the hold is left to lapse, and ends only when the lineage has been settled again.
- A new revision stops only writes that have sent nothing. So a hold is not renewed, and its write gets 8 of its 10 s. This one bound rests on clocks' rates.

## Details of the behaviour

During a join, a put gets a 500 if the other lineage has taken its id down or cannot be read. To join a deleted index by hand, create it again first. A receipt says `erased` once the text is gone from every index of the lineage, deleted ones included, so a join or a deletion may make that null again. Creating, deleting and joining take longer the more takedowns a lineage has.
