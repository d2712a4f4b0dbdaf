# `accept-loss` after a swap loses old documents and takedowns that every disk has

**Open,** and narrowed. **Found by** a tester of overrides, a model. Its case is `accept-loss-after-a-swap-loses-old-documents-and-takedowns-that-every-disk-has`.

Every controller was put back from a copy that was older than a reindex, its swap and the deletion of its source. The deleted index came back without files, and health asked for `override trust`. After that the alias had 0 of 9 documents, and a taken-down id could be put. All of it was in the copy's folder on every node, of which health said "delete it".

**Cause.** Only the controllers know which indices exist, and no folder gives them one back.

**What is fixed.**

- After an accepted loss, `trust` refuses a node that has no whole copy, and says what would be lost. `--even-if-empty` overrules that. The controllers cannot tell a deleted index from an old or damaged disk, so the flag is needed for those too, for as long as the cluster lives.
- Health says to keep the folder.
- A node that had lost its data role removed such a folder with the rest of its files. It now keeps them. This was found by reading.

**The attempt.** A store numbers its shards from 0, so a folder can serve under any new index of the same name and shape. Tried on a real cluster, that brought back all 9 documents and the takedown, and the manual has the steps. It was not made automatic, since the same run showed that it is not safe:

- A put and a takedown that were made after the folder's last flush were missing, under green health. They had been only in the logs, which the nodes had trimmed after the loss.
- So the folders of three replicas may differ, with no mark to say so. The steps copy one folder to all three.
- In a larger cluster no folder has every shard, and a new index is placed anew.

A cure would have each node report its unknown folders and keep their part of its log, and the controllers list the index again under its own numbers, with every holder left out. Its lineage and aliases would still be lost. That is untried.

**Tests.** `OverridesTest.anIndexThatEveryDiskHasOutlivesTheLossOfItsEntries` shows the bug. `aDeletedIndexComesBackEmptyOnlyIfAskedAndItsCopyCanBeBroughtBack` covers the refusal and the manual's steps, and `RetiredDataTest` the folder. The case now stops at the refusal.
