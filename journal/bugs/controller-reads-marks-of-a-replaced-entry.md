# A controller could answer with the marks of an entry that had been replaced

**Found by** a model, by reading the code. It was never seen on real processes.

**How it would show.** A query's evidence lacks a committed mark, so a replica that has missed a takedown answers.

**Cause.** `LogTail` kept the marks of its unapplied entries for as long as its term, its last index and its applied position stayed the same. A follower that has voted in a new term can have its tail replaced by one as long, with none of those changed.

**Fix.** It reads the entries each time, and decodes them again if their bytes differ.

**Cost.** A read of the marks copies up to eight entries while any is unapplied.

**Test.** `LogTailTest.anEntryThatANewLeaderPutsInAnothersPlaceIsRead`.
