# `load` of a damaged gzip stores garbled records

**Found by** the clients' tester, a model. Its case is `load-of-a-damaged-gzip-stores-garbled-records-and-blames-a-later-line`.

**How it shows.** One flipped bit near the start of a file left 67 garbled records stored. The command fails, but names only line 1,430, as if those before were sound.

**Cause.** A gzip member's checksum is at its end, and records are sent before it is reached.

**Fix.** `InputFile` unpacks a file to its end before it gives out any of it, for `takedown --file` and lists of receipts too. So a file is unpacked twice, and a pipe's is kept in a temporary file. Damage to a zstd file that was written without a checksum may still pass.

**Test.** `JsonRecordsTest.noFlippedBitGivesAGarbledRecord`.

**Still open.** `norInZstdWithNoChecksum` is expected to fail. Nothing in such a file tells of the damage, so only refusing all of them would pass it.
