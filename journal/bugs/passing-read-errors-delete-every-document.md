# Read errors deleted every document

Cases: `passing-read-errors-delete-every-document` (the leads tester, a model) and
`a-few-seconds-of-read-errors-delete-every-document` (the design reviewer, a model). The same at a
start was a lead from reading.

**How it showed.** Four seconds of EIO on an idle cluster, and all three nodes unlinked every segment.

**Cause.** The scrubber read through the mapping, and turned the JVM's `InternalError` into "damaged".

**Fix.** Telling the two exceptions apart would not do. The JVM lets a read of a failed page return
rubbish and throws later, so a checksum can fail first. `SegmentFile.verify` now reads only by system
calls, and it alone can declare damage. `Inspector` repeats a failed read each second, with health
yellow. `ReadFailure` calls it a bad sector after 30 tries and 30 s, in all of which a probe file could
be written, synced and read past the cache. It waits ten minutes if no segment at all can be read.
`PatientReader` does the same at a start, and stops the
node if the probe fails.

**Cost.** A check copies what is in memory through a system call. A bad sector heals 30 s later than
it did, and 30 s later for each such file at a start.

**Tests.** `ReadErrorTest` and `DiskFaultSweepTest`. They cannot fail a read of a mapping. The two
scripts do, on FUSE.
