# A failed write in the controllers' logs was forgotten, and the next reboot ended the cluster

Found by a tester, a model, on ext4 over loop devices.

**How it showed.** The controllers' disks refused writes for 0.1 s. All went on, green. After a reboot
all three logs had a hole, and were set aside.

**Cause.** After a failed fsync Linux keeps the page in memory as clean. The reopened log read the entry
from there, and its next fsync passed without writing it.

**Fix.** Each opening writes the open segment and the snapshot into new files (`StoredLog.mend`). That
was made by reading, with the fix for
[discarded logs](some-failed-fsyncs-make-every-controller-discard-its-log.md), before this find showed
that it was needed.

**Cost.** One segment and one snapshot are written at each opening.

**Test.** `FaultSweepTest.aSegmentWhoseFsyncFailedIsWrittenAnewBeforeItsEntriesCount` shows that the file is
replaced. It does not play the kernel's part. The tester's script, which does, passed in its one run on the fix.
