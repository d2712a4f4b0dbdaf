# A log that had lost its older file passed for whole

Case: `lost-older-log-file-goes-unnoticed-and-undoes-takedowns`.

**Found by** the tester who checked recorded histories, a model.

**How it showed.** A node crashed while its log had two files, and the older was then emptied. The node started without a word, and served taken-down documents in complete answers, for good.

**Cause.** Each frame names the one before it, but nothing said what the first must follow. The log still ended where the controllers expected, and the later file's cursors vouched for the lost frames.

**Fix.** Before a trim, the position that the index has committed is recorded as the name of an empty file, as the fence is. A log whose first frame follows a later position
ends before it begins, so the controllers find its disk old and it recovers from its peers. A log of an earlier release gets the record at its first start, and a file lost before that cannot be noticed.

The same reading showed two more faults of this kind:

- At a break, the reader deleted every later file unread, and skipped the rest of the damaged one. Three replicas damaged in different places lost sound writes. Now the sound frames beyond a break go into the index, which commits before any file is deleted. They vouch for nothing.
  Where a header is damaged the reader looks for the next at every byte, so an id built to look like a whole frame, with both checksums, could be taken for one there.
- A failed read or listing stopped the node. It is now tried again, like a write.

**Weighed and dropped.** Giving such a log no cursors but reporting its real end would have left its seat a witness. Keeping the later files in the log would have made the node's disk old again at each start until the next trim.
A process that is killed between a failed fsync and the cut that follows it can still read a frame that is only in memory. Writing that frame again at each start would change the format, and a checkpoint at each start would keep a node with a full disk down.
If the frame is then lost, that is a break like any other, and costs no other frame.

**Cost.** Each trim and each start create, sync and remove an empty file. A start after damage waits for a checkpoint.

**Tests.** `LogTest.aLogThatHasLostItsOlderFileEndsBeforeItBegins`, `LogTest.theSoundFramesAfterADamagedSectorAreSaved` and `LogFaultsTest`.
The last also fails the nth listing, read, append, sync, cut and deletion, for every n, once and six times running, on both live replicas, and then starts each alone.
The log renames nothing. Only the failed reads and listings showed a fault.

**A fault test was changed.** `ErasureRulesTest.reportsCountForNothingOnceAnotherNodeHasTakenASeat` no longer reached its trigger once the new file operations had shifted the simulated timing: the target of its move never took its seat.
The script filled that node's disk without waiting for the copy to end, and a move to a full disk waits by design. It also needed a resend of the dropped request for the seat within half a second.
It now waits for that request, and holds it back instead of dropping it. Its assertions and seed are the same, and it still fails under the mutant `erased-in-another-view`.

A tester who had not written that change, a model, checked it and found it as strict: the mutant still breaks `ERASED_MEANS_GONE` in it.
The same tester took up the gaps that are named above, in `an-id-that-looks-like-a-log-frame-is-replayed-as-one.md`, `a-log-file-lost-with-its-marker-goes-unnoticed.md`, `a-log-file-lost-before-the-upgrade-goes-unnoticed.md` and `a-restart-believes-a-frame-whose-fsync-failed.md`.
