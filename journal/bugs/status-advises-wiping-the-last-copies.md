# The status advised wiping a disk with the last copies

A lead of an earlier fixer, a model. Another showed it on real nodes.

**How it showed.** A node that alone had a document was away during an `override trust`, and was replaced. `status` and `drain` then said "start it, or wipe its disk", as if the two were alike. The second loses that document.

**Cause.** The advice was about erasure alone, and older than the record of who is [left out](node-that-misses-an-override-deletes-its-unreadable-files.md).

**Fix.** For a node that is left out, or has not run since that record began, `status` says to start it with the data role, and what wiping gives up. `drain` does not know which nodes those are, and always says it.
`override wiped` is not refused, since the disk may really be lost.

**Test.** `ControllerTest.theStatusSaysWhatWipingADiskWouldLose`.
