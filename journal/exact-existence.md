# Only one write says `created`

## The problem

Of 200 pairs of puts of a new id, 191 were both told `created`, and so it was with deletes. The answer came from the version round, and a rival could be stored between the two rounds.
[The replicas' reports cannot settle it](bugs/overlapping-writes-can-both-say-created.md): one of the two must wait, or start again. But plain writes must not come to depend on any one node, and a load is all creations.

| option | against it |
| --- | --- |
| A ballot for every plain write | Built earlier. 960 puts of one id took 3.5 times as long, and some were refused. |
| A ballot where existence changes | Tried in fifteen lines. It adds a round trip, a dead coordinator holds an id for 500 ms, and an overtaken write gets 500. By reading, ballots are kept for each external number, so puts of versions 1 and 2 would still both create. |
| Count a stalled write as made just before the one that passes it | Not built. The stalled one may yet be refused, and then nobody has created the document. |
| Keep the creator's id in each version | Not built. Eight bytes in each updated row, and it tells only of the last change. |
| **Claims on the occupant, beside the ballots and not among them** | Chosen. They ride in the first round, store nothing, and never turn a change away. |

[The manual](../docs/internals/replication.md#what-a-write-replaced) has the protocol. The occupant includes the [routing](document-routing.md), so racing puts of two routings need nothing more.

## What the simulation found

The oracle counts `created` less `deleted`, and holds that to what exists. The first build failed about one seed in 400.

| it found that | so |
| --- | --- |
| A new member knows of no claim, and clears a rival that does not know that it overtakes. | For a view's first 5 s every claim is kept as if it did. After that a floor makes a late write doubtful, so nothing rests on the time. |
| A `GET` that stores a version again passes over a creation, as any write would. | A reader's ballot waits and overtakes too. |
| An overtaken write with a higher external number comes last after all. | Such writes are noted even if they change nothing. |
| A delete took the credit for removing a put that had itself been overtaken. | We had spared a write whose overtaker read the occupant that it leaves. That was wrong. |
| An overtaken put said `updated` of an id that never had a document. | Only a rival that made the same change takes the credit. Otherwise the answer is 500. |
| A stalled put with a higher external number got 500, and yet replaced the document of another routing that had overtaken it. | A routed put never overtakes such a one, and gets 429 until a write of that one's routing settles it. |
| Those 500s then came with one node down. | A write whose lease has run out claims again before it sends anything. |
| A put [kept its credit](bugs/two-puts-say-created-after-a-disk-is-lost.md) though its copies were lost before it was settled. | The round that settles it can take the credit back. |
| A versioned put [said `updated`](bugs/a-versioned-put-says-updated-of-a-deleted-document.md) after its rival's document was deleted. | A replica reports that delete too, and the put gets 500. |
| A put that kept its routing [was acknowledged](bugs/a-put-of-another-routing-replaces-an-acknowledged-one.md), and replaced by one of another routing. | Every routed put is noted, and heeds its rivals. |

A first reading of hot ids was wrong too. We expected random pauses to sort out rivals. With 1,000 writes a second on one id, a tenth of them deletes, each change made the next, and the study did not end.
Giving the waiting writes 20 ms after each change cured that (p99 134 ms). With a replica paused, 424 of 3,025 still failed, since the other two each cleared another write. Now all choose the same (`ExistenceTurns`).

## What it costs

Simulated: three replicas and three coordinators for 3 s, with round trips of 0.4 to 2 ms. Requests are those to replicas, without the notices of acknowledgement. No write failed in any row.

| load | p50 and p99 before, ms | now | requests before | now |
| --- | --- | --- | --- | --- |
| 6,000 a second on 5,000 ids, a tenth deletes | 11.7, 16.0 | 11.7, 16.1 | 17,406 | 18,399 |
| The same, a replica paused for 1 s | 12.0, 43.0 | 12.0, 42.3 | 17,416 | 18,549 |
| The same, a coordinator paused for 1 s (the others' writes) | 11.7, 16.2 | 11.7, 16.3 | 13,989 | 15,051 |
| 95 bulks of 1,000 creations | 11.9, 16.9 | 11.2, 14.2 | 1,068 | 1,143 |
| 1,000 puts a second on one id | 12.6, 16.8 | 12.8, 16.9 | 14,289 | 14,247 |
| The same, a tenth deletes | 12.7, 17.1 | 21.6, 76.9 | 14,832 | 63,267 |
| The same, and a replica paused | 12.9, 41.7 | 22.4, 116.9 | 14,737 | 66,133 |

An uncontested write has two round trips, as before. One whose clock was too low reads again, where its whole batch used to raise the clocks.

Seconds of CPU of three real nodes without their compilers, by turns, on four cores of a busy machine. The spread hides any difference, and the builds differ in more than this.

| | `622e13dd` | now | ratio of medians |
| --- | --- | --- | --- |
| A load of 60,000 new documents of 100 words | 18.2, 12.1, 17.8 | 11.4, 12.9, 20.8 | 0.72 |
| 9,600 single writes, a tenth deletes | 9.5, 13.9, 10.1 | 9.3, 10.7, 9.2 | 0.92 |

## What is left

- An overtaken write that [a third operation may have read](bugs/overtaken-writes-get-500-or-no-credit-while-a-replica-is-away.md) cannot be stored again. It says `updated` or `not_found`, in the wrong order, or gets 500.
- One that learns only that it was replaced, after two replicas lost their memory, claims no change. Then nobody may have said `created`.
- A mutant that let readers pass survived 6,000 `CONDITIONS` seeds, and has no script. So no test now needs that rule, and the mutant was not kept.
- A takedown waits for nothing, so two that overlap can both say `was_live`.
