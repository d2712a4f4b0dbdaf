# A swap follows a reindex that is not yet on record

**Fixed for an empty target whose source is deleted. Open otherwise.**

**How it shows.** A reindex's coordinator is paused or killed before the controllers have its `AnnounceCopy`, so its client gets no answer. A swap through another node is then accepted, and with `remove_index` it deletes the source: 0 of 5 documents were left. With a target that exists, pauses 0 to 10 ms after the request showed it, and none from 25 ms on. If the reindex creates its target, the window lasts until that has opened.

**Cause.** Nothing links the two indices yet, so the move passes for a rollover. `ReindexApi` announces only after `AutoCreation` has waited for the opening.

**Way round.** Swap only after the reindex has answered that it ended well, and delete the source afterwards.

**Fix.** No record can close the first window. So `Swaps` refuses a request that deletes an index with documents and gives its name to an empty, unrelated one. A rollover deletes nothing. Our first rule also refused the later deletion of an index that had been rolled over, which `SwapSequencesTest` met.

**What is left.** A move that deletes nothing is accepted, and serves the empty target. So is one that deletes the source, if the target had documents of its own. Carrying the sources in `Create` would close the longer window.

**Test.** `JobsTest.noEmptyIndexTakesThePlaceOfOneThatIsDeletedWithItsDocuments`.
