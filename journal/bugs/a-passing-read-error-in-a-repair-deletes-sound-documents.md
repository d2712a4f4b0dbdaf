# A passing read error in a repair deleted sound documents

**Found by** a tester, a model. The case has this file's name.

**How it showed.** One bit had flipped in a segment's index on all three replicas, and 200 reads failed during each repair. Nearly full disks then deleted the files, and 778 of 3,000 documents were left. Roomy disks kept them, but never read them again, and the override that health advised would have deleted them.

**Cause.** Six places in a salvage skip what they cannot use, and none tells a failed read from a wrong checksum. The salvage judged the disk only by reading the file through before and afterwards, which misses a burst in between.

**Fix.** All reads of a salvage pass one `WatchedSource`, which notes a failure. The result is then `ALL_THAT_COULD_BE_READ`: the file stays, even through an override, and is salvaged again. Mending each of the six would have left the seventh to be forgotten. A lack of memory for a block fails the salvage, which is repeated, and no longer counts as damage either.

**Elsewhere.** A segment of the first format had the same fault, and has the same fix. The log did not: its readers note each failed read themselves, and a frame's length has its own checksum.

**Cost.** None. A repair reads the file up to twice less.

**Test.** `InterruptedSalvageTest` fails a burst at each read in turn, and overrides after one.
