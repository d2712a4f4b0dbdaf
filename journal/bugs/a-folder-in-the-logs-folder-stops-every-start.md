# A folder in the log's folder stopped every start

**Found by** the tester of the fix for bad sectors, a model. No release had it.

**How it showed.** With a `lost+found` in `DATA/log`, as a volume of its own has, a node waited and then exited with "Is a directory". f9b1651 starts there.

**Cause.** `BadSectors` read every entry of the folder, and took one that could not be read for a log file with a bad sector.

**Fix.** It reads only the log's own files. That costs nothing.

**Test.** `BadSectorsTest.whatIsNoPartOfTheLogIsLeftAlone`.
