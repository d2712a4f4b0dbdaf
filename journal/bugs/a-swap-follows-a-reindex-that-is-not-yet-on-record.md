# A swap follows a reindex that is not yet on record

**Fixed.**

**How it showed.** A reindex's coordinator was paused or killed before the controllers had its `AnnounceCopy`, so its client got no answer. A swap through another node was then accepted, and with `remove_index` it deleted the source: 0 of 5 documents were left. With a target that exists, pauses 0 to 10 ms after the request showed it, and none from 25 ms on. If the reindex created its target, the window lasted until that had opened.

**Cause.** Nothing linked the two indices yet, so the move passed for a rollover. `ReindexApi` announced only after `AutoCreation` had waited for the opening.

**Fix.**

- `Create` carries the reindex's sources, so a target that it creates is never without its record. If the name exists, or a rival creates it, the reindex announces itself before it waits for anything.
- No record can close the first window, in which only the stopped coordinator has heard of the reindex. Its client has no answer, so nothing has been promised, and to every other node it has not been sent. `Swaps` refuses the one request that can only be a mistake: it deletes an index with documents, and gives its name to an empty, unrelated one. That now includes a receiver that already had the alias, and is given it again.
- A move that deletes nothing is a rollover, and loses nothing. A reindex that wakes after it has read nothing that it still relies on, since it announces before it looks at the target. So it is a reindex sent after a rollover, for which each id that has been written or deleted since is a version conflict.

**A wider rule, undone.** `7c235695` refused that request whatever the receiver held. But loading a new index by bulks and swapping it in with `remove_index` is a common recipe, which the manual of `622e13dd` allows, and nothing tells it from a swap after a reindex that no node has heard of. So a swap that follows a reindex with no answer still deletes the source, as it asks to, if the target has documents of its own or is a partial copy.

**A wrong guess.** An earlier rule also refused the later deletion of an index that had been rolled over, which `SwapSequencesTest` met.

**Tests.** In `JobsTest`: `aReindexIsOnRecordAsSoonAsTheTargetThatItCreatesExists`, `noEmptyIndexTakesThePlaceOfOneThatIsDeletedWithItsDocuments` and `aReindexThatWakesAfterTheMoveUndoesNoWrite`. The last passed before the fix too.
