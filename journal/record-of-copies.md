# The record of copies

## The problem

Twelve scripts lost acknowledged writes on `5c2822c0`, and so did 22 of 40 random sequences of reindexes, alias moves and deletions. Each index had one `CopyOrigin`, which the next copy overwrote.
Coordinators guessed from names whether a move was a swap, and accepted what they did not recognize.

## The design

| part | job |
| --- | --- |
| `CopyRecord` | In the catalog: an edge for each source and target, families, and each name's *homes*, the indices that have its writes. |
| `CopyRules` | `BeginCopy` checks, joins and records in one command, on every run. |
| `NameGate` | A name passes from a home to a relative only along an edge that has just caught up. |
| `StaleCopies` | Who *trails* each index, by any chain of copies and moves. When a name goes on from a home, all that trail it are *stale* for the name. They are not reindexed into its homes, and get the name only after a comparison of everything. |
| `Comparison` | Decides for one id which of two versions stands, or that nobody can tell. |
| `SourceOrder` | The order in which a merge copies its sources, from who trails whom. |
| `Vouching` | While an edge is watched, carries an id over before any answer shows it. If the copy cannot take it, the swap ends and the answer goes out. |
| `HandoverGate` | Holds back writes through a moved name until its last index is fenced. |

## Options

| question | chosen | rejected |
| --- | --- | --- |
| Writes during a swap | Carry before answering. A read then costs two more, and at times a write. | A seal. Its last walk reads every id, so the pause grows with the index. |
| Partial copies | Look for later writes, and refuse. | Keeping the query and applying it again: `max_docs` and `now` cannot be applied again. |
| Telling a client's write from a copier's | A copy's write id names its source. | Passing over, at a swap back, all that the old index supplied: [it may have lost some](bugs/a-swap-back-assumes-that-the-old-index-has-what-it-supplied.md). A new field in every stored version. |
| `DELETE` of a source | Check its copies for half of the `timeout`, and record those that lack nothing. | Carrying: a snapshot would get the deletes that it was kept against. Not checking: "reindex, delete, add the alias" would always need the flag. |
| Writes with old stamps that spread late | Each replica pulls from both peers before a walk. If one cannot in 2 s, the next catch-up compares everything. | Always comparing everything. Going by marks and seats, which was built first: a paused replica has no mark until it misses a write. |
| A reindex into an index in service | Refuse it if the source has been filled or retired since it last led. Otherwise a newer document is a conflict. | Ancestry as a graph, which must keep deleted indices. |
| Stale documents that come by a rollover, or to an index that was created again | `StaleCopies`, in sets of shards, so that a series of indices takes a few bytes. | Never forgetting a home, which refuses every swap after a backfill. Going by families, which refuses "delete the trial, and reindex again". |
| A write whose coordinator stalls across a walk | It takes a new stamp before it is sent in a later view than a copy's. | Relying on that coordinator to tell, which may die. Comparing everything at every swap. |
| An update by query in a retired or reused index | Refuse the swap where the documents differ. | Keeping the write id, as a noop does: `if_seq_no` would miss the job, and an `_update` does the same harm. |
| A guest that loses the name | The coordinator looks only for what clients have written to it meanwhile. | A pass to the home, built first. Old versions in the guest refused it, so that neither holder could be removed. |
| Old catalogs | A lineage is a family. | Trusting the origins, which leave out every partial copy. |

## Wrong guesses

`RandomOperatorTest` runs the real ledger and rules over maps of documents. It found these in the first draft, each within seconds.

- *An index that only shares an alias with the source is not in service.* It may have been its write index.
- *An empty index has none of a name's writes.* It may have its deletes.
- *A client's write in the target always stands against an earlier version.* Across a rollover nobody knows which is earlier.
- *Only clients' writes need guarding.* A carried write is a client's too.
- *Two homes can both be carried into one index.* The second undid the first.

Later, 50,000 seeds with external versions and updates by query, each failure cut down to the steps that it needs, found more.

- *A higher external version is the later write.* A write with no version inherits one.
- *A copy needs no deletion record without a version.* An older relative can still bring the document.
- *Two sources of one archive are not related.* Letting a name pass between them lost writes in five of the first seven failures, so that was undone.

For a while no replica ever levelled, since `Replica` did not forward the call. Every test of safety passed, on the slow path. Two testers saw that partial copies could no longer be swapped in.

## Leads that were followed

| lead | result |
| --- | --- |
| A swap's coordinator dies after `LEVEL`. | No loss in the model, where `RandomOperatorTest` now has that step. The edge stays watched. |
| A coordinator of `5c2822c0` takes a reindex and a swap in mid-upgrade. | It does, on a real cluster, by that release's rules. The plain swap carried its writes. |
| `trims` stays set after a whole reindex. | By the code it must: that run may have left trimmed documents, with `op_type: create` or where clients updated them. |
| A job's condition does not see a noop. | By the code no harm: the document is as the job checked it, so the job's write counts as the later. |

## Costs and limits

- With a replica away, a reindex and a swap each wait 2 s (a partial reindex 10 s), and the swap reads every document of both indices. After an override every swap does.
- While another index trails the source, a reindex copies every deletion record. A partial one reads every id once more, to find them.
- A delete that got 404 leaves the document in an earlier index of the same alias, which still shows it. A reindex from there keeps it. That is no loss: the 404 names the one index that the delete went to, and the copy has what the alias shows. OpenSearch 3.9.0 gave the same 404 and went on showing the document. The build compared has no `_reindex`. Beyond its 4,000 seeds, `RandomOperatorTest` counts that as a loss about once in 25,000.
- One in 32 of the write ids of `5c2822c0` seems to say when it began. That is believed only against views from after the upgrade, which all such writes precede (`Copy.beganBefore`).
- Moves between editions of one source need `catch_up=false`.
- A copy that raises an external version checks its condition in its first round only, as any versioned write does.
- An index that gets a name's writes takes none while a shard of the last one has no majority, even with `catch_up=false`.

## Details of the behaviour

- Two indices can trade aliases only if the copy has no writes of its own. The swap compares every document if the copy may lack more than recent writes. If its coordinator dies, both indices go on taking every write until it is sent again.
- The rules hold in a *family*, a chain of reindexes, even once its middle is deleted, and whether a name moves in one request or two.
- Release 0.4 and an `accept-loss` may leave copies unrecorded, so two indices from before either count as a family if they share an id. A silent coordinator may hold a reindex, and makes a doubtful deletion a 503 until it is started or drained.
- An index can be copied, deleted, created again and copied back, if nothing was written meanwhile. That deletion needs a long `timeout`, half of which goes to the check.
- A source that is being restored is refused. After `lineage=separate`, a swap still deletes the copies of taken-down documents.
