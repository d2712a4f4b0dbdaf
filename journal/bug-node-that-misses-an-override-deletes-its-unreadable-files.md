# A node that missed an override deleted its unreadable files

Case: `node-that-misses-an-override-deletes-its-unreadable-files`, by the tester of the fixes for read errors, a model. The fixer, a model, wrote `drain-after-an-override-deletes-unreadable-files`.

**How it showed.** Part of each large segment could not be read on all three nodes. One was down while the operator ran `override trust` on another.
It came back, copied from the others and deleted its own files. Only its disk got well, so 19,999 documents stayed lost. A node that did see the override lost as much when it was drained.

**Cause.** A node [kept such files](bug-override-during-read-errors-deletes-the-only-copies.md) only if it saw its group overridden, and the controllers clear that flag once two replicas serve.
Dropping a shard took no notice of kept files at all, and nor did a node without the data role.

**Fix.** An override records every holder in `Group.leftOut`. The entry outlasts restarts and the loss of the seat. While it stands, the node gives up no unreadable segment or log file, and drops none of those shards.
The members follow such a node even if it has no seat, so what it has, or can read later, reaches them. `Pooling` ends the entry only on proof: no damaged file is kept, and every other member has since followed the node's log.
`override wiped` ends it too. A node without the data role keeps its folders meanwhile, and asks the controllers afresh before it ever removes them.

**What we did not choose.** Ending the entry when the seat recovers would miss damage that shows only when the peers fetch those very documents.
Demanding proof before every removal, override or not, would let one bad sector hold up erasure: peers' cursors lag the log, and are lost with a copy.

**Erasure.** A kept file still holds up the receipts of all its node's shards, since it may have text of shards that it no longer counts for, and what cannot be read cannot be checked.
Health now says so, where it blamed a full disk or `--erase-within-seconds`.

**Cost.** A drain waits for a kept file. A node that was replaced after an override is compared whole when it returns, and its former peers ask for it once a second until then.
The controllers' state gains a list and a command, under feature version 2.

**Still open.** An override given below that version, or by an earlier build, protects only the nodes that see it, and only while they keep their seats.
A controller of f9b1651 could not apply the command alike. `PassingDamageTest.evenWhileTheFeatureVersionIsHeldBack` shows it.

**Tests.** `LeftOutTest`, `PassingDamageTest`, `KeptLogTest.norDoesANodeThatWasDownDuringIt`, `ShardLedgerTest`, `RetiredDataTest` and `EraserTest`. The simulation gives no overrides.
