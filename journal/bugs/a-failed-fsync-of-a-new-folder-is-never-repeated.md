# A failed fsync of a new folder is never repeated

**Found by** the storage tester, a model. Case: `one-failed-fsync-of-a-new-indexs-folder-lets-a-power-cut-take-the-whole-index`.

**How it showed.** The first index had been deleted, and one fsync of `DATA/index` failed on each node while another was created. Its puts were acknowledged. A modelled power cut, which removes the names that no fsync has covered, then took the whole index from all three replicas. It was not tried with a real one.

**Cause.** `DurableFiles.createFolders` did nothing for a folder that existed. The first try made it and failed, and the second found it there. A kill between the two steps leaves the same.

**Fix.** The deepest folder that exists has its name synced as well, unless this process could not have made it. That covers every caller.

**Cost.** One more fsync of a folder when an index or a log is opened. It was not timed.

**Test.** `DurableFilesTest.aFolderThatAnEarlierTryLeftIsMadeDurable`, which failed before the fix.
