# A swap follows a reindex that is not yet on record

**Fixed,** unless the operator has said that the two indices are unrelated, or has made a partial copy.

**How it showed.** A reindex's coordinator was paused or killed before the controllers had its `AnnounceCopy`, so its client got no answer. A swap through another node was then accepted, and with `remove_index` it deleted the source: 0 of 5 documents were left. With a target that exists, pauses 0 to 10 ms after the request showed it, and none from 25 ms on. If the reindex created its target, the window lasted until that had opened.

**Cause.** Nothing linked the two indices yet, so the move passed for a rollover. `ReindexApi` announced only after `AutoCreation` had waited for the opening.

**Fix.**

- `Create` carries the reindex's sources, so a target that it creates is never without its record. If the name exists, or a rival creates it, the reindex announces itself before it waits for anything.
- No record can close the first window, in which only the stopped coordinator has heard of the reindex. Its client has no answer, so nothing has been promised, and to every other node it has not been sent. `Swaps` refuses the one request that can only be a mistake: it deletes an index with documents, and gives its name to an empty, unrelated one. That now includes a receiver that already had the alias, and is given it again.
- A move that deletes nothing is a rollover, and loses nothing. A reindex that wakes after it has read nothing that it still relies on, since it announces before it looks at the target. So it is a reindex sent after a rollover, for which each id that has been written or deleted since is a version conflict.

**A wider rule, undone.** `7c235695` refused that request whatever the receiver held. But loading a new index by bulks and swapping it in with `remove_index` is a common recipe, which the manual of `622e13dd` allows, and nothing tells it from a swap after a reindex that no node has heard of.

**Asking the coordinators.** The two differ in one place: the stopped coordinator. So a request that deletes an index in favour of one that is no whole copy now asks every coordinator that is not drained, and gets a 503 while one is silent (`UnheardReindexes`). One that answers late gets a second to announce what it finds in its sockets. The recipe costs one round trip more, and waits while a coordinator is down.

**What no server can tell.** Take two runs with the same indices. In the first, a client has loaded the target, which lacks some of the source's ids on purpose, and swaps. In the second it also sends a reindex, which dies in a proxy, or in the socket of a coordinator that is killed and back before the swap. Every node has then received the same bytes in both runs, so it must answer both alike. At first both succeeded, and the README listed the loss as a limit.

**Now both are refused,** since a 400 costs the first client one parameter, and a 200 costs the second its documents. If no copy is on record, the swap reads both indices, and goes on only if the receiver has each live document of the other byte for byte, or with a higher external version (`CatchUp.requireNoLoss`). So a reload of the same or more documents works as it did. One that drops or edits any adds `catch_up=false`, which earlier releases take too. Stamps of two indices cannot be ordered, so a different document never counts as the later one.

Two cases stay as they were, because the operator has said that documents are to go: `lineage=separate`, which is the manual's way to pass a name between unrelated indices, and a finished partial copy. There only the coordinators are asked.

| other options | against it |
| --- | --- |
| Refuse only if the source has an id that the target lacks | A target with every id may have older versions. |
| Also refuse if a coordinator has restarted since the target was created | A rolling restart during a load would bar its swap for good. |
| Keep the deleted index for a day | The loss only comes later, and a deletion would no longer free the disk or erase the text. |

**A wrong guess.** An earlier rule also refused the later deletion of an index that had been rolled over, which `SwapSequencesTest` met.

**Tests.** In `JobsTest`: `anIndexThatIsNoCopyReplacesAnotherOnlyIfNothingIsLost`, `aReindexIsOnRecordAsSoonAsTheTargetThatItCreatesExists`, `noSwapDeletesAnIndexWhileACoordinatorMayHoldAReindexOfIt`, `noEmptyIndexTakesThePlaceOfOneThatIsDeletedWithItsDocuments` and `aReindexThatWakesAfterTheMoveUndoesNoWrite`. The last passed before the fix too.
