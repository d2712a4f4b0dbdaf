# A merge that always failed held up the others, unseen

**Found by** a developer, a model, from a storage tester's lead. It was shown on the real index over a faulty disk, and not on a cluster.

**How it showed.** With one segment that could not be opened, no others were merged, and an erasure gave up smaller segments that were sound. With writes of segments or of the manifest failing, as past a quota, the index reported nothing to health.

**Cause.** The policy chose the same merge four times a second. An erasure joined other segments to the one that it rewrote, and blamed that one for any failure. Failures went only to the log.

**Fix.** `MergeFailures` rests the sources of a failed merge, for 1 s and then twice as long each time, up to 16 s. If some cannot be read, only those rest. An erasure joins no segment whose merge has failed.
Health is yellow, with the cause, while the last checkpoint has failed or a merge has failed twice. A flush that always fails shows with the next checkpoint, which comes within a minute.

**Ruled out.** None of this fills the disk: a failed write removes its file. A failed erasure was already yellow, and is tried every 30 s.

**Cost.** A merge comes up to 16 s after its disk has recovered.

**Test.** `FailingUpkeepTest`. All four cases failed first.
