# A log that could not be read for a minute was thrown away

**Found by** a storage tester, a model.

**How it showed.** Three nodes started while most of their logs could not be read, though new files could. After 55 s the disks worked again.
After `override trust`, 40 of 1,000 acknowledged documents were left.

The report also named logs that are zeroed or unreadable in a different place on each replica. We ran both, and lost nothing: the sound frames were already saved and pooled.

**Cause.** After 30 s `BadSectors` replaced the file by a copy with zeros, and so destroyed bytes that had never been read.

**Fix.** The original is renamed to `N.log.unreadable`. `KeptLogs` reads it every 10 s, block by block where a read fails, and takes each change that is above the held version
into the log, from where peers copy it. So nothing is rolled back. The file goes after a reading that began once its shards served or had left. Until then an erasure's trim waits, and
no receipt says `erased`. The log's own trims go on.

**Limits.** A file whose bytes were read and are wrong is not kept: all that is sound in it is committed first. A frame has one checksum, so a write is lost if its frame is damaged on every replica.

**Cost.** Room for one more copy of that file until its shards serve, and receipts wait for as long. An earlier release would ignore the file.

**Tests.** `KeptLogTest`. `BadSectorsTest.onlyTheBadBlockIsLost` asserted that the original was gone, and now that it is kept whole.
