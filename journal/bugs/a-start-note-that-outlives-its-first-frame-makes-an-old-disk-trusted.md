# A start note that outlived its first frame made an old disk trusted

**Found by** a tester, a model. The case has this file's name. No release had the bug: [a fix](a-minute-of-read-errors-leaves-every-shard-waiting-for-an-override.md) brought it in.

**How it showed.** A node started on an old disk, and died between its first frame and the deletion of its `StartNote`. Its next start could not read that frame for a while, and both peers were empty. With no override, a taken-down document was served.

**Cause.** The note held beside any log with the same end, and an unreadable frame gives the same end. Once read, that frame was beyond the last report, so the log passed for whole.

**Fix.** The note lists the log's files, and is void beside any others. A start's first frame always begins a new file. Deleting the note earlier would not do: a start that cannot read its log needs it until that frame is durable.

**Cost.** A start that dies within its first frame loses the note. If all three do, the shard waits for an override, which loses nothing.

**Test.** `KeptLogTest.norDoesTheNoteOfAStartOnAnOldDiskVouchForItsFirstFrame`, which failed first.
