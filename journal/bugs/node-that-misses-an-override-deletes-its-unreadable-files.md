# A node that missed an override deleted its unreadable files

Case: `node-that-misses-an-override-deletes-its-unreadable-files`, by the tester of the fixes for read errors, a model. The fixer, a model, wrote `drain-after-an-override-deletes-unreadable-files`.

**How it showed.** Part of each large segment could not be read on all three nodes. One was down while the operator ran `override trust` on another.
It came back, copied from the others and deleted its own files. Only its disk got well, so 19,999 documents stayed lost. A node that did see the override lost as much when it was drained.

**Cause.** A node [kept such files](override-during-read-errors-deletes-the-only-copies.md) only if it saw its group overridden, and the controllers clear that flag once two replicas serve.
Dropping a shard took no notice of kept files at all, and nor did a node without the data role.

**Fix.** An override records every holder in `Group.leftOut`. The entry outlasts restarts and the loss of the seat. While it stands, the node gives up no unreadable segment or log file, and drops none of those shards.
The members follow such a node even if it has no seat, so what it has, or can read later, reaches them. `Pooling` ends the entry only on proof: no damaged file is kept, and every other member has since followed the node's log.
`override wiped` ends it too. A node without the data role keeps its folders meanwhile, and asks the controllers afresh before it ever removes them.

**What we did not choose.** Ending the entry when the seat recovers would miss damage that shows only when the peers fetch those very documents.
Demanding proof before every removal, override or not, would let one bad sector hold up erasure: peers' cursors lag the log, and are lost with a copy.

**Erasure.** A kept file still holds up the receipts of all its node's shards, since it may have text of shards that it no longer counts for, and what cannot be read cannot be checked.
Health now says so, where it blamed a full disk or `--erase-within-seconds`.

**Cost.** A drain waits for a kept file. A node that was replaced after an override is compared whole when it returns, and its former peers ask for it once a second until then.
The controllers' state gains a list and a command, under feature version 3.

**Overrides that nobody recorded.** A controller of f9b1651 could not apply the command alike, so one given during an upgrade, or before it, left no entry. The case lost all 19,999 documents again with one such controller.
A second fixer, a model, added `EarlierOverrides`. While the version is held back, a node takes its shards for overridden, and [drops no copy](former-member-drops-last-copies-after-an-unrecorded-override.md).
Once the version has risen it sends `Predates`, which leaves it out wherever it has a copy, and `Pooling` ends that on the usual proof. It sends that at every start and lets no file go before the answer. The controllers heed only a node's first.

We did not let the controllers leave out every holder at that step. They would miss a node that was replaced, and their list of former holders names every node for every shard after an upgrade from b975c48.
Looking only at the version would miss the last node to be upgraded, for which it has risen before it starts.

That costs one command at each start. A true bad sector from before or during the upgrade heals from the peers, but its file holds up `erased` until the operator deletes it: nothing can prove that there was no override.
A node that lost shards while it was away keeps them, and holds up their receipts, until the upgrade has ended. Its log called those "recovering", and no longer does. The record moved to feature version 3, since builds without it already claim 2.

**Nodes without the data role.** Such a node sends no `Predates`, and removed its folders after an override that was not recorded. With f9b1651 as the release that overrode, that lost the last copy of a document.
A third fixer, a model, had a data node write the file `overrides-on-record` once its `Predates` is answered. Without that file a node that lacks the role removes nothing, and says so in health.
Given the role back, it hands its copies over like any other. We did not let it send `Predates` itself: it does not know which shards its files have, and only a node's first counts.

That costs an operator's step for each node that lost the role before this release and still has files, even if there was no override. Its former shards' receipts wait until then.

**Tests.** `LeftOutTest`, `EarlierOverridesTest`, `PassingDamageTest`, `KeptLogTest.norDoesANodeThatWasDownDuringIt`, `ShardLedgerTest`, `RetiredDataTest` and `EraserTest`. The simulation gives no overrides.
