# A swap follows a reindex that is not yet on record

**Fixed while the reindex's coordinator is away. The rest is a limit that no server can lift.**

**How it showed.** A reindex's coordinator was paused or killed before the controllers had its `AnnounceCopy`, so its client got no answer. A swap through another node was then accepted, and with `remove_index` it deleted the source: 0 of 5 documents were left. With a target that exists, pauses 0 to 10 ms after the request showed it, and none from 25 ms on. If the reindex created its target, the window lasted until that had opened.

**Cause.** Nothing linked the two indices yet, so the move passed for a rollover. `ReindexApi` announced only after `AutoCreation` had waited for the opening.

**Fix.**

- `Create` carries the reindex's sources, so a target that it creates is never without its record. If the name exists, or a rival creates it, the reindex announces itself before it waits for anything.
- No record can close the first window, in which only the stopped coordinator has heard of the reindex. Its client has no answer, so nothing has been promised, and to every other node it has not been sent. `Swaps` refuses the one request that can only be a mistake: it deletes an index with documents, and gives its name to an empty, unrelated one. That now includes a receiver that already had the alias, and is given it again.
- A move that deletes nothing is a rollover, and loses nothing. A reindex that wakes after it has read nothing that it still relies on, since it announces before it looks at the target. So it is a reindex sent after a rollover, for which each id that has been written or deleted since is a version conflict.

**A wider rule, undone.** `7c235695` refused that request whatever the receiver held. But loading a new index by bulks and swapping it in with `remove_index` is a common recipe, which the manual of `622e13dd` allows, and nothing tells it from a swap after a reindex that no node has heard of.

**Asking the coordinators.** The two differ in one place: the stopped coordinator. So a request that deletes an index in favour of one that is no whole copy now asks every coordinator that is not drained, and gets a 503 while one is silent (`UnheardReindexes`). One that answers late gets a second to announce what it finds in its sockets. The recipe costs one round trip more, and waits while a coordinator is down.

**What no server can tell.** Take two runs with the same indices. In the first, a client has loaded the target, which lacks some of the source's ids on purpose, and swaps. In the second it also sends a reindex, which dies in a proxy, or in the socket of a coordinator that is killed and back before the swap. Every node has then received the same bytes in both runs, so it must answer both alike, and the first must succeed. Only the client knows that it has a request with no answer. The manual therefore says to swap only after the reindex has answered. The same holds for a coordinator that wakes in the very milliseconds of the swap.

| other options | against it |
| --- | --- |
| Read both indices, and refuse unless the target has each document unchanged (`ddd0ed6d`, undone) | It broke the same recipe as `7c235695`, for every reload that edits or drops a document. Those programs follow the released manual, and a client that swaps with no answer from its reindex does not. |
| Refuse if the source has an id that the target lacks | A reload often drops documents, and a target with every id may have older versions. |
| Also refuse if a coordinator has restarted since the target was created | A rolling restart during a load would bar its swap for good. |
| Keep the deleted index for a day | The loss only comes later, and a deletion would no longer free the disk or erase the text. |

**A wrong guess.** An earlier rule also refused the later deletion of an index that had been rolled over, which `SwapSequencesTest` met.

**Tests.** In `JobsTest`: `aReindexIsOnRecordAsSoonAsTheTargetThatItCreatesExists`, `noSwapDeletesAnIndexWhileACoordinatorMayHoldAReindexOfIt`, `noEmptyIndexTakesThePlaceOfOneThatIsDeletedWithItsDocuments` and `aReindexThatWakesAfterTheMoveUndoesNoWrite`. The last passed before the fix too.
