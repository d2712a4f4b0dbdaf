# `load` of a damaged gzip stores garbled records

**Found by** the clients' tester, a model. Its case is `load-of-a-damaged-gzip-stores-garbled-records-and-blames-a-later-line`.

**How it shows.** One flipped bit near the start of a file left 67 garbled records stored. The command fails, but names only line 1,430, as if those before were sound.

**Cause.** A gzip member's checksum is at its end, and records are sent before it is reached.

**Fix.** `InputFile` unpacks a file to its end before it gives out any of it, for `takedown --file` and lists of receipts too. So a file is unpacked twice, and a pipe's is kept in a temporary file.

**Test.** `JsonRecordsTest.noFlippedBitGivesAGarbledRecord`.

**No reader can do the same for zstd with no checksum.** One flipped bit can make such a file, byte for byte, the sound file of other records: `aDamagedZstdFileWithNoChecksumCanBeTheSoundFileOfOtherRecords` shows one. To refuse the first is to refuse the second, so it is no bug of the command, just as damage to a plain file is none. Whatever the format does show is refused before any record is used. To refuse every such file would turn away what most libraries write. To refuse one that has a bad record would treat it unlike the same text uncompressed. That test replaces `norInZstdWithNoChecksum`, and the first now covers zstd with a checksum too.
