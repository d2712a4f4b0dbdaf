# Racing operators leave an alias stuck on two indices

**Found by** a test of racing operators, now `RacingOperatorsTest`.

An alias was added to a former home beside the present one. Removing it from either got a 400, so no `GET` worked.

**Cause.** Leaving a guest counted as a pass to the home, and the guest's old versions as writes that the home lacked.

**Fix.** Only what clients have written to the guest since it became one is looked for.

**A second form.** A swap of the home catches the guest up too, and makes it a second home. With no edge between the two, either became the write index only with `catch_up=false`. Leaving it a guest was tried and undone: the alias then led to an index that lacked writes, in 7 of 42 seeds of `SwapSequencesTest`.

Now both stay homes, and the swap records an edge each way between them. It is of the kind that compares everything, so the next move reads both indices. Partial copies get none.

**A third form**, found by `RacingOperatorsTest`. The later of two swaps from one index removed nothing, and put its copy beside the first. It is now refused, since it would leave the alias with no write index. The first fix passed in the model and failed on real nodes, where `AliasApi` dropped a removal that removes nothing. It now passes on those of an alias that the request adds.

**A fourth form.** The later swap used `remove_index`, and `NameGate` looks only at `remove`. A reviewer, a model, found that by making the race demand one index again, as it now does. `AliasApi` adds the removals that a deletion implies, of the aliases whose writes would go to a relative. Adding them for every alias refused a request that only made one read-only, as a tester, a model, found. Changing `NameGate` instead would have needed a feature version, since logged commands must replay as they ran.

**Test.** `RacingOperatorsTest.theLaterOfTwoSwapsFromOneIndexLeavesTheNameWritable` and the one after it, `CopyHistoryTest.aCopyThatIsSwappedInBesideAGuestCanBecomeTheWriteIndex`, and `CopyHistoryTest.aFormerHomeThatIsAddedBesideThePresentOneCanBeRemovedAgain`.
