# Damage at a segment's end lost its sound documents

**Found by** a storage tester, a model.

**How it showed.** The last 512 bytes of a segment were zeroed on all three replicas. After `override trust` all of
its documents were gone, though no byte of any had changed.

**Cause.** A salvage reached the rows only through the footer, the directory and the offsets, which lie together at the
end. The dictionary of the short sources is in that directory too.

**Fix.** `RowScanner` finds the rows by their own checksums, whenever the directory is damaged or its offsets miss a
row. The versions begin where the index's own footer is found. A segment with a dictionary now begins its versions
with a second copy, which only a salvage reads. The reading of a directory that fails its checksum is deleted.

**Traps.** An id can spell a row, and the listings of takedowns have rows without receipts. So a run of rows is believed only
if one of them leads to a sound body. Our first scanner tried each row of a run that it did not believe, which is quadratic.

**Limits.** Rows are just before the end, so damage that reaches them costs their versions. A segment of `f9b1651` has no
second dictionary, which took [a fix of its own](a-damaged-directory-loses-the-short-sources-of-f9b1651.md).

**Cost.** 16 KB for each segment with a dictionary. Bodies are found by their offsets, so the format's version stays.
A salvage that misses a row tries every byte of the versions. That was not timed.

**Test.** `LostSegmentEndTest`.
