# A restart believed a frame whose fsync had failed

**Found by** a model, in a review of what the code assumes of its libraries. A tester, a model, showed it on ext4 over a loop device that failed its writes.

**How it showed.** A node was killed between a failed fsync and the cut that follows. Its next start read the frame from the page cache, and went on from it. After a reboot the frame was gone, and the log was broken there.
The node noticed and healed, but it had vouched for a write that its disk never had.

**Cause.** After a failed fsync Linux keeps the pages as clean, and the next fsync succeeds without writing them.

**Fix.** A start syncs each file of the log and drops its pages from memory before it reads it. A frame that never reached the device is then a damaged end, of which nothing was acknowledged.
This relies on `posix_fadvise`, so it does nothing on a system without it.

**Cost.** A start reads its log from the device even when it was in memory.

**Test.** `BadSectorsTest.theLogIsReadFromTheDeviceAndNotFromWhatAKilledProcessLeftInMemory` checks that the pages are dropped. It is skipped on a file system that drops none.
