# One flipped bit in a large segment killed its node at every start

**Found by** a tester, a model. The case has this file's name.

**How it showed.** A bit flipped in a row of a segment of 250 MB, and a node of 256 MB ran out of heap in each repair. Where it did not, the repair of 118 MB took 173 s.

**Cause.** The search for rows tried every byte of the sources. About one in 15 million passed for a row, and to refute it the node read the source that it named, whose length was random. One byte in 16 cost a checksum of up to 64 KB.

**Fix.**
- A row's source must lie before it, and is checked in pieces, so no length takes memory.
- With a sound directory, the search begins after the last source.
- An id must look like UTF-8 before a checksum is spent on it.
- A false row no longer hides the true ones within it.

**Cost.** None.

**Test.** `RowScannerTest`.
