# A failed fsync of a new segment deleted every document

Cases: `failed-fsyncs-delete-every-document` (the storage tester, a model) and
`huge-pages-before-the-fsync-destroy-a-merged-segment-on-some-kernels` (the libraries tester, a model).

**How it showed.** After 15 s of failed fsyncs all three replicas had unlinked all their segments. On
some kernels, with no fault, a node found the end of a segment that it had just merged damaged.

**Cause.** A segment was installed first and synced later, by the commit. By then its buffer or its
sources had left the index, so a failed fsync could only be answered by giving up its shards. The same
gap let the segment be put in huge pages with a dirty end, and then opened for writing by Lucene's
`fsync`, at which those kernels drop the dirty pages.

**Fix.** `GradualFiles.create` syncs when it is closed, and `SegmentFiles.write` reads the whole file
back before anyone has it. A failure is a failed flush or merge, which is written again under a new
name. The commit syncs no segment, and no segment is opened for writing while it is in use.

**Cost.** Each flush and merge waits for its own fsync, also when it is merged away before a commit.
The sources and rows of a new segment are read back, where only its index was. Not timed.

**Tests.** `DiskFaultSweepTest` fails the nth open, read, write, fsync, rename and unlink, once and for
a spell, through flushes, a merge, a restart and an erasure, with no peer. Its disk never makes a file
durable after a failed fsync. It also cuts the power before every call that changes the disk.
`DurabilityTest.aSegmentThatCannotBeOpenedForItsSyncIsNotLost` is gone with the call that it obstructed.
The sweep fails every open instead. No affected kernel was run: the script judges the order of calls.

The sweep was first landed failing its own check that it had failed three unlinks: its one merge was never
committed. Its workload now has a second merge.
