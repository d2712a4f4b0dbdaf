# Promises that `5c2822c0` had weakened

A model compared the manuals of the releases, and found these promises dropped or narrowed (P), and these limits added after a failed run (L). Each is restored, right for users, or open. A promise that was narrowed because a run failed is never counted as right. X and Y refer to [the warnings](warnings-reread.md).

| | what changed | verdict |
| --- | --- | --- |
| P1 | A slow put could replace a write of its first second. | Restored (Y3). |
| P2 | `accept-loss` reads the clock. | Right: without it, a second accepted loss [undid 20 of 20 deletes](epochs.md). The old sentence did not hold there. |
| P3 | After an override, a plain write that got 500 can beat a versioned one. | Right: the alternatives [undo an acknowledged write or a redaction](epochs.md#no-fixed-order-does-everything). |
| P4 | A page of over 100 hits has more time. | Right: it is only the default, and an export would otherwise fail. A `timeout` that is given holds. |
| P5, L1 | Without the controllers, a coordinator must have heard of an index's last change. | Right, now that [the answer says so](bugs/a-coordinator-goes-by-outdated-names.md). Indices could not change before, and one that has not changed is served as it was. |
| P6 | A takedown holds in a lineage. | Right (X5). For a cluster of one index it is the same promise. |
| P7, L3 | A deleted index delayed every receipt. | [Restored](bugs/deleting-an-index-while-a-node-is-away-holds-up-every-receipt.md) for other lineages, unless an earlier release deleted it, some 1,000 have been deleted since, or an old disk brings it back. |
| P8 | `erased` can be null again. | Right (X14). |
| P9 | `routing` is accepted. | Right: stock tools send it (Y8). |
| P10 | A cut-off node accepts keys. | Right (Y24). The old sentence was about an unreadable list, which still gives 503. |
| P11 | A pattern that fits nothing gives an empty answer. | Right: it is true, and what stock clients expect. It is a 503 if the controllers cannot confirm it. |
| P12 | A dynamic index takes unknown fields in a query. | Right (Y17). The first index, the only one of earlier releases, still refuses them. |
| P13 | A node with too little memory refuses puts. | Right: mapped files, which slowed down gradually, [could stall the whole node](owned-memory.md). |
| P14 | Three rules on hang-ups left the manual. | Restored. The code had kept them. |
| P15 | `_shards.failed` left the manual. | Wording: it still counts the missing shards. |
| P16 | Known issues without a test | See the README. |
| P17 | Rates are held for 10 to 18 s, not 60. | **Open.** Both pages say so. Longer holds have not been run. |
| P18 | The target under faults left the page. | Restored, and shown as missed. |
| L2 | A burst of huge queries | See X18. |
| L4 | Erasure on full cores | [Restored](bugs/erasure-starves-on-full-cores.md). |
| L5 | A replica stuck after `accept-loss` | [Restored](bugs/a-replica-stays-stuck-after-accept-loss.md). |
| L6 | A versioned write's 500 | Restored (X16). |
| L7 | A `GET`'s 429 | See X17. |
| L8 | A scroll that ends at its first total | See Y13. |
| L9 | Slower searches after a load, and dictionaries that must fit | They cut into no promise. |

Four sentences had narrowed between `f9b1651` and `6880e6d3`:

| what changed | verdict |
| --- | --- |
| A takedown holds "under the faults that it is built for". | Right: none survives the loss of every disk that has it. |
| Answers can be late across a garbage collection. | **Open.** [Another collector did not cure it](runs/short-pauses.md). |
| Hidden hang-ups | No fix is possible (Y1, Y2). |
| Deletes and takedowns get 429 when their own room is full. | Right: a queue with no bound would end the node. |

## What the fixes since `5c2822c0` have narrowed

A model found these by comparing the manuals. The verdicts come from reading the bugs' files. The changelog has a step for each but the last.

| what changed | for which fix | verdict |
| --- | --- | --- |
| Without the controllers, a search of a pattern is partial even if nothing has changed. | [Outdated names](bugs/a-coordinator-goes-by-outdated-names.md) | Right: the coordinator cannot tell, and it had called short answers complete. A named index is served as before. |
| A signed list needs a majority of each shard that has an unerased takedown. | [Receipts that one replica had](bugs/an-exported-list-signs-a-receipt-for-a-takedown-that-is-then-lost.md) | Right: a signature must not vouch for a takedown that can still be lost. `--incomplete` exports without it. |
| `was_live` can be null. | A bulk's second try | Right: it was wrongly false. |
| A `GET` through a filter can get 429. | [A wrong 404](bugs/a-get-through-a-filtered-alias-says-404-and-then-serves-the-document.md) | Right: a `GET` must be linearizable, and can be sent again. |
| Writes get 503 after an alias moves, and a put can get 500 during a join. | [The record of copies](record-of-copies.md), [pending joins](pending-joins.md) | Right: both were acknowledged and then lost or unseen. |
| A job needs the controllers, and outlives its client only from its first write. | [What a job relies on](what-a-job-relies-on.md) | Right: it had emptied indices that its client no longer meant. |
| Mappings must fit the smallest heap. Names, values, `analysis` and the depth of `_field_caps` have new limits. | [A node counts what it builds](a-data-node-counts-what-it-builds.md), [deep names](bugs/one-word-put-into-an-index-of-deeply-dotted-fields-kills-each-coordinator.md) | Right: what passed them could end a node, or make a backup that could not be restored. |
| A job that removes documents usually gets 409 during a swap. Jobs by query, `backup` and `receipts` fail while an override has left out a copy. | [Hidden matches](bugs/a-delete-by-query-during-a-swap-misses-what-a-failed-write-hides.md), [left-out copies](bugs/an-export-after-an-override-passes-for-whole.md) | Right: each had called work complete that was not. They keep what they have done. |
| A rolling restart can wait 5 minutes for a node. | Health stays yellow while it is cold. | Right: two nodes were cold at once. |
| Reindexes and swaps are refused during an upgrade, and `restore` creates no index. | [The record of copies](record-of-copies.md), [lineages' identities](lineage-identity.md) | Right: older nodes cannot keep those records, and it ends with the upgrade. |
| A node that may not raise priorities searches more slowly during a load. | [Erasure on full cores](bugs/erasure-starves-on-full-cores.md) | Right: erasure has a deadline. `LimitNICE` restores the speed. |
| "As in OpenSearch" has more exceptions, mostly in [analyzers](../docs/guides/analyzers.md#patterns). | None: comparisons found them. | **Listed, not fixed.** Patterns keep RE2's meanings. In several others, Quillstone honours what OpenSearch ignores. |
