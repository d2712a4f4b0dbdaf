# A swap follows a reindex that is not yet on record

**Fixed.**

**How it showed.** A reindex's coordinator was paused or killed before the controllers had its `AnnounceCopy`, so its client got no answer. A swap through another node was then accepted, and with `remove_index` it deleted the source: 0 of 5 documents were left. With a target that exists, pauses 0 to 10 ms after the request showed it, and none from 25 ms on. If the reindex created its target, the window lasted until that had opened.

**Cause.** Nothing linked the two indices yet, so the move passed for a rollover. `ReindexApi` announced only after `AutoCreation` had waited for the opening.

**Fix.**

- `Create` carries the reindex's sources, so a target that it creates is never without its record. If the name exists, or a rival creates it, the reindex announces itself before it waits for anything.
- No record can close the first window, in which only the stopped coordinator has heard of the reindex. To every other node it has not been sent. So `Swaps` has one rule that needs no record: **a request that deletes an index with documents, and gives its name to an index outside its family, needs `catch_up=false`.** It does not ask what the receiver holds. The first rule did, and let the source go if the target had one document of its own.
- A move that deletes nothing is a rollover, and loses nothing. A reindex that wakes after it has read nothing that it still relies on, since it announces before it looks at the target. So it is a reindex sent after a rollover, for which each id that has been written or deleted since is a version conflict.

**What it costs.** Whoever fills an index by bulks or a restore, and swaps it in with `remove_index`, must now add the flag, or move the alias first and delete afterwards. `622e13dd` accepted that request. No narrower rule is safe: a target that has every id may still have older versions.

**What no rule can tell.** A partial copy that is on record may be swapped in with `remove_index`, which drops what it was asked to leave out. A further partial reindex that no node has heard of does not stop that.

**A wrong guess.** An earlier rule also refused the later deletion of an index that had been rolled over, which `SwapSequencesTest` met.

**Tests.** In `JobsTest`: `aReindexIsOnRecordAsSoonAsTheTargetThatItCreatesExists`, `onlyItsCopyTakesThePlaceOfAnIndexThatIsDeletedWithItsDocuments` and `aReindexThatWakesAfterTheMoveUndoesNoWrite`. The last passed before the fix too.
