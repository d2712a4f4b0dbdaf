# A restore in parts from a standby refuses its own parts

Case: `a-restore-in-parts-from-a-standby-refuses-its-own-parts`. Found by a tester, a model.

**How it showed.** Parts exited with 1, and asked for a list that nobody had.

**Cause.** Each read the standby at its own time, and the latest shut the others out.

**Fix.** A part that meets a later list reads the standby again, and binds with that one's time.

**Test.** `StandbyTest.theParallelPartsOfARestoreShareTheStandbysList`.

**Cost.** Such a part reads and writes the takedowns again.
