# A gzipped bulk lost its first bytes

**Found by** a tester, a model. No release has it. A gzipped bulk of over 16 KiB, or one sent in chunks, mostly got a 400 that called it invalid or empty. If a gzip member ended where a read did, it got a 200 with `"errors": false`, and the takedowns and puts before that point were dropped.

**Cause.** The fix of takedown-list-waits-behind-a-load-for-room looks at the start of a gzipped bulk to choose its lane. It read the bytes with Jackson's `ByteArrayBuilder.toByteArray`, which empties the builder if that has more than one block. The tests' gzipped bulks all fitted into one. Waits for room and pauses, which I suspected first, only move the place where a read ends.

**Fix.** `Upload` reads its blocks in one place, which always empties them, and the look at the start puts them back. That look now inflates at most 16 KiB of input.

**Cost.** One more copy of up to 80 KiB for each gzipped bulk.

**Test.** `SplitBodyTest` sends seeded bulks plain and gzipped, in chunks and with a length, cut into reads anywhere, with and without a wait for room. 34 of its 48 seeds failed.
