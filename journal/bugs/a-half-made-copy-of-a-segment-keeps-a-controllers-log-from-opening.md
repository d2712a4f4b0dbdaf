# A half-made copy of a segment kept a controller's log from opening

Found by a tester of the controllers' fixes, a model, by reading. It was shown only in a test that puts the file
there, and not on a running cluster.

**How it would show.** The log fails to open at every try, until it is fetched afresh from the other two.

**Cause.** Each opening writes the open segment anew, through `log_inprogress_N.new`. Ratis takes any such name
for an open segment. The next opening usually writes over a copy that a crash has left. It does not if a
power cut also took the segment's unsynced entries, since an empty segment is just deleted.

**Fix.** `StoredLog.mend` first deletes such copies.

**Cost.** One more listing of a folder at each opening.

**Test.** `FaultSweepTest.theCopyOfAnInterruptedOpeningIsNotTakenForASegment`.
