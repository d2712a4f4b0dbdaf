# A delete by query during a swap misses what a failed write hides

**Found by** the tester of the record, a model. Case: `a-delete-by-query-sent-again-during-a-swap-says-done-and-the-swap-revives-the-documents`.

**How it showed.** A job's coordinator was killed during a swap. Sent again, the job got 200 and the alias showed no match. After the swap's 200, the alias served 656 of the 1,000 deleted documents. A `_takedown_by_query` did the same with no kill, after a put that got 500.

**Cause.** The first try's deletes were stored in the old index alone, behind the swap's walk. Reads by id carry over what they show, but a job goes by a search. That found no match, so the second try read and wrote none of those ids.

**Fix.** A job that removes documents ends with `WatchedCopies`. It waits for the swap, up to 20 s for all of a coordinator's jobs together, and gets the 409 of any job that a swap overtakes. If the copy is still watched then, as when the swap's coordinator has died, it catches up once more. If it cannot, the watch ends and the swap begins again.

| rejected | why |
| --- | --- |
| Have each job walk at once. This was the first fix. | A tester, a model, ran eight loops of jobs during a swap of 60,000 documents. The walks rewrote each other's documents: the swap took 30 s in place of 7.6, and a few plain writes failed (one run each). |
| Give each job its own 20 s. This was the second. | The same tester killed the swap's node and left it down, and every job then took 24 s (case `after-a-swaps-node-dies-every-job-by-query-takes-20-seconds`). |
| Always end the watch. | A job every few seconds would keep a long swap from ever ending. |
| Search the copy for the query too. | Its mapping may differ, so it can miss what the old index matched. |
| Carry only what was written since the watch began. | A replica that was away then can bring back an earlier write. |

**Cost.** Such a job usually ends with 409 and must be sent again. A swap of over 20 s can get one more walk from each coordinator. Its deletes and takedowns take effect as early as before. Outside a swap it costs nothing.

**Test.** `SwapsTest.aJobDuringASwapRemovesAMatchThatAFailedWriteHidesInTheOldIndex`, which failed before the fix. The case demanded a 200 of the job, so it now sends the job again after a 409, as the manual says.
The walk after 20 s has no test in the project. The second case runs it.
