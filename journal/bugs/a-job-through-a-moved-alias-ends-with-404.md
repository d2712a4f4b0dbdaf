# A job through a moved alias ends with 404

**Found by** the promise checker, in one run of `promises-with-indices`. It has no script.

**How it showed.** An `_update_by_query` through an alias stood still for 5.5 s while the controllers' leader was paused. It ended with 404 `index_not_found_exception`, though the alias existed throughout.

**Cause.** The alias had been swapped away and the index deleted, both between two of the job's looks. `IndexBinding` asked first whether the index was gone. The manual promises a running job 409 at a swap, which tells the client to send it again, so the checker was right. A swap with `remove_index` always gave the 404.

**Fix.** A job whose index is gone gets 409 if its names lead to an index that has one of that index's names as an alias. A 404 from any other step of a job is checked in the same way.

**Test.** `OvertakenJobsTest.aJobWhoseIndexIsDeletedIsNotFoundOnlyIfItsNameWentToNoOther`.

**Cost.** None.
