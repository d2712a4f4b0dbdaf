# The catalog outlives the controllers

## The problem

Only the controllers stored which indices exist. After `accept-loss` from an old copy of their log, every node had known better a minute earlier, and had stored only a position. Testers, all models, showed three results: an index was [forgotten with its documents and takedowns](bugs/accept-loss-after-a-swap-loses-old-documents-and-takedowns-that-every-disk-has.md), a [join was forgotten](bugs/after-accept-loss-the-swap-sent-again-drops-writes-made-since-the-override.md), and a [job by query](bugs/a-job-by-query-after-an-override-says-done-and-the-left-out-copy-brings-its-matches-back.md) did not wait for a node that a shard had moved to. Aliases, templates, closed indices, restores and settings went back too. Each had been patched by itself, or not at all.

## The design

- Each data node stores a `KeptState`: the catalog, the restores, the members and their drains, the settings, and where each shard lives. `CatalogFile` writes it behind the node's state.
- A change is answered once two members of **any one** group have it (`CatalogFence`).
- After a loss no node joins until two members of **every** group have said what they keep (`CatalogRecovery`). The two sets meet only if both go by the same groups: see [the check at the join](catalog-at-the-join.md). One command, `Adopt`, then takes the latest.
- Nodes replay their logs only after they join, so the writes that no index has flushed come back too.
- Marks are lost, so every holder is left out until the members have taken what it has. That is the mechanism of `override trust`, and jobs, swaps, exports and deletions already heed it.

## Options

| question | option | verdict |
| --- | --- | --- |
| Where from | Rebuild the catalog from the index folders | Tried by hand earlier. A folder has no aliases, lineage or placement. |
| When to store | Before the node acts on a state | Simplest to prove, but a stalled disk would stop the node's marks, and so its searches and its coordinator. A put with a new field would wait for an fsync. |
| | Behind it, with a fence | Chosen. No search or put does anything new. |
| Where a node gets the state for that | By a read from the controllers | Tried first. `HalfDoneTakedownTest` cuts the data nodes off from them, and no join could then begin. |
| | From the coordinator, if the node is behind | Chosen. |
| Whom a change waits for | Two holders of each shard concerned, in `ViewFence`, as first proposed | Templates and settings concern no shard, and an index without a majority could not be closed or deleted. |
| | A majority of the data nodes | 500 fsyncs for an alias in a cluster of 1,000, and no change with half of them away. |
| | Two members of one group | Chosen: three messages and their fsyncs, side by side. |
| Whom a loss waits for | Every data node, as first proposed | One machine that is lost for good, the usual reason for the override, would need a second override. |
| | Two of every group | Chosen. It waits only where some shard has no two replicas with their disks. |
| The order of states | By era and position, as first proposed | Two losses from one copy within 16 s, or with a clock that went back, get the same era, and the later then has the lower position. |
| | By revision, then position | Chosen. `Adopt` lifts the views above the adopted ones, so the order follows the chain of adoptions. |
| Who holds the nodes back | The ledger, by rejecting commands | A copy from before the upgrade must replay alike on both releases, and only later nodes can tell that a state was kept. |
| | The leader, by a note that no command reads | Chosen. So a copy of feature version 7 is made up for too. |

A wrong guess: that only a change of the catalog or the placement is worth storing. A lost `trust` changes neither, so its absent node was no longer left out. The latest epoch is stored too.

Another: that the record of former holders can begin anew from the members. A tester had a node join after the copy was made, and then lose its disk. After the loss, receipts said `erased` while that disk had the text. So the state also names the nodes with a replaced folder, and the former holders that have left the list.

We then guessed at a folder that only lost entries had named: it counted as replaced if the node started without a log. A node without the `data` role never starts a log, so its old folder was forgotten. The state now has every folder's number, and nothing is guessed. We had feared the cost of telling each node's first start to all the others, but a delta has only the numbers that changed, and a registration costs more. A restart in the same folder sends nothing. A data node whose number was not yet stored counts as having replaced a folder with no number. `ForgottenDisksTest` holds 300 random sequences of losses and folders to a model.

A third: that every change can wait for two replicas. With two of a shard's three lost and no other whole shard, the drain that must follow `override trust` got 500. No longer waiting for drains would have let a loss forget any recent one. So a drain waits for two replicas for 2 s, and is then answered without. No other step of a runbook is fenced: `trust`, `wiped` and `accept-loss` change no catalog.

## What it does not cover

- A drain that no two replicas could store may be forgotten, until its moves have been stored.
- A node that is given up, by `--without` or as a controller that the override went on without, may have had the only word of a change. `ForgottenCopies`, `--even-if-empty` and the unknown folder remain for that, and for losses that earlier releases accepted.
- A node with an old disk passes for a witness. So the leader gives every node 2 s to speak, unless all have, and later nodes are [checked as they join](catalog-at-the-join.md).
- A field that a put has added is stored a moment after its answer. `LostFieldsReporter` gives it back from the stores.
- The signing key is not stored on data nodes, where more disks would have it. Only a copy from before the first coordinator's start lacks it.

## Cost

Each data node rewrites its file when the catalog, the members or the placement change, at 50 MB a second at most. A change of indices takes a round trip and an fsync longer. It gets 500 if no shard has two replicas that can store it, though it has taken effect. A holder that is lost for good must be drained and declared `wiped` before jobs by query succeed, as after `trust`.
