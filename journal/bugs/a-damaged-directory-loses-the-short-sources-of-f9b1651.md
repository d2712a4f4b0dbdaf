# A damaged directory lost the short sources in a segment of f9b1651

**Found by** the developer of [the spare dictionary](damage-at-a-segments-end-loses-its-sound-documents.md), a model, as a limit of that fix.

**How it showed.** `f9b1651` stored 24,000 documents. The last 512 bytes of the largest segment were zeroed on all three replicas, and the nodes were upgraded. After `override trust`, 2,055 were left.

**Cause.** Such a segment has its dictionary only in its directory, and a salvage took nothing from a directory that it could not check. An archive that nobody edits would have kept these segments for ever.

**Fix.** The merger rewrites each segment that lacks a spare, one at a time, when it has nothing else to do. For damage that comes before that, `DictionaryFinder` looks for Zstandard's magic number after the last row.

**The trap.** The checksums of the directory's blocks are the first thing to be lost, and a source's checksum covers only its packed bytes. So a wrong byte in a dictionary would give wrong text unnoticed.
Packing a source again proves nothing, since the wrong byte is found again. The dictionary's id is a hash of its content, but of more content than is kept.
Training is deterministic, though: a dictionary is believed only if the sources that it unpacks train the same bytes again, id included.
`LoneDictionaryTest` has a segment that `f9b1651` wrote, and so fails if a new Zstandard trains otherwise.

**What no fix can reach.** If the only dictionary's own bytes are destroyed on all three replicas before the rewrite, the text that refers to them exists nowhere. We also give up if a source of the training sample is damaged as well as the directory.
Neither breaks a promise: all three replicas have lost the same data, it is noticed, no answer is wrong, and the shard waits for an override. The manual states the limit under [Repair](../../docs/internals/storage.md#repair).

**Cost.** After the upgrade each large segment of short documents is written once more. A salvage without a spare scans the versions twice. Neither was timed. No format changes.

**Test.** `LoneDictionaryTest`. All five cases failed first.
