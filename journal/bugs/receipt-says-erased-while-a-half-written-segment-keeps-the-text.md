# Removals were tried once, and erasure did not look at the folder

Cases: `receipt-says-erased-while-a-half-written-segment-keeps-the-text` and
`one-failed-unlink-stops-erasure-until-the-node-is-restarted`, both by the storage tester, a model.

**How it showed.** A flush failed, and so did the removal of its file. A later receipt said `erased`
with the title still in that file. And one failed unlink of a merged segment failed every later pass.

**Cause.** The first file was forgotten. The second stayed in the list of open files with a failed
future, which each pass awaited again.

**Fix.** `SegmentFiles` keeps the names that are wanted: from before the file is made until its last
reference goes, and each manifest that may be on the disk holds a reference. Any other segment is a
stray. Strays are removed again every 5 s after a failure. Each pass ends by listing the folder,
removing strays and syncing the folder, and fails if any of that does.

**Cost.** One listing of the folder for each pass.

**Test.** `DiskFaultSweepTest`: once a pass reports that it is done, neither the folder nor what a
power cut would leave of it has the text, compressed or not. The same runs show that the new deleter
takes nothing that is needed.
