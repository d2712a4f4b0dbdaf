# Another user's lock file stopped an export

Found by the tester of the commands' fixes, a model. It has no case but its test.

**How it showed.** After root or a colleague had exported a list once, its owner's `receipts --out` got "permission denied" for `.NAME.lock`. `f9b1651` took no lock.

**Cause.** An exclusive lock needs the right to write the file, and the lock file stays with whoever made it. It was given to the list's owner only if root made it and the list was there already.

**Fix.** A lock file is readable by all. A command that may not write it takes a shared lock on it, and goes on to `.NAME.lock.1`. `credentials` and `cluster` use the same class.

**What was weighed.** Replacing the file would let two commands in. A file that all may write would let anyone fill that disk.

**Cost.** One more empty file for each further user.

**Test.** `SharedFilesTest.anExportWaitsForRootsLockAndIsNotShutOutByIt` and `membersOfAGroupTakeTurnsAtAList`. `RewrittenFilesTest` checked the lock file's owner, which no longer matters, and now checks its mode.
