# A bad sector in a small file stopped its node at every start

**Found by** a storage tester, a model.

**How it showed.** With a bad sector in `owner`, each start ended with `quillstone: Input/output error`, which names no file. The membership file, and a controller's claim and vote, are read in the same way.

**Cause.** Their readers make up for wrong bytes, and rightly take no read error for those. But nothing ever decided that an error was a bad sector.

**Fix.** Once it has locked its folder, a node has `BadSectors` judge those files by the rule that the log and the index use. One that stays unreadable for 30 s on a disk that works becomes zeros, and so damaged.
If none of them can be read, the node names them and stops, since the same fault on three controllers would otherwise cost all their claims.
A failed write or fsync in `DurableFiles` now names its file too, which `DurableFilesTest` checks.

The report also named the manifest, which already had that rule, and the log's fence and beginning. Those are empty files, which have no sector of their own.

**Not covered.** An inode or a folder that cannot be read, and Ratis's segments and snapshots.

**Cost.** Such a start takes 30 s longer for each file.

**Tests.** `BadSectorsTest.aSmallFileIsMendedIfAnotherCanBeRead` and `smallFilesThatAllFailAreNamedAndLeftAlone`.

**Since then.** A segment's [unreadable inode](a-segment-whose-inode-is-unreadable-stops-every-start.md) is judged too, and Ratis's segments [were found to heal](../storage-leads-ruled-out.md).
