# A repair needed several times the disk that the manual asks for, and never ended

Case: `salvage-needs-several-times-the-disk-and-never-ends`, by the tester of the storage fixes, a model.

**How it showed.** A node was green, with 29 MB free and a largest segment of 13 MB. One bit of that segment
was flipped. The salvage filled the disk down to its floor, and then every flush and checkpoint failed. The
node did not serve its shards again, though both peers were sound. f9b1651 did not heal on that disk either.

**Cause.** The mistake that the migration had. A segment with under 16 MB of short sources stores them as
they are, and a salvage writes only such segments. They had been packed to about a quarter of that, and a
tight disk runs no merge that would pack them again.

**Fix.** While a node keeps a damaged file, it packs every segment that it writes. That also covers what the
peers supply when the file gives nothing.

**Cost.** Each flush trains a dictionary during a repair.

**The same kind.** A move, or the rebuilding of an emptied node, wrote such segments too. An import now packs all of its own, and so does any node whose free disk is under twice its reserve.

**Test.** `SalvageRoomTest`.
