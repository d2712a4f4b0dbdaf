# A bad sector in the log stopped its node at every start

**Found by** a model, in a review of what the code assumes of its libraries. The journal had admitted it since.

**How it showed.** A read error in the log ended the start, until an operator emptied the folder. It was not run on a real disk.

**Cause.** The log's reader had no way to tell a bad sector from a disk that fails for a while, and rightly deleted nothing.

**Fix.** Before the replay, `BadSectors` reads the log's files through. A block that fails at every try for 30 s, while a probe of the same disk works, is bad by the rule that the index uses.
The file is replaced by a copy with zeros there. The reader then finds damage, saves the frames around it, and the node recovers from its peers. If the disk fails as a whole, the node stops and nothing is changed.

**Cost.** A start reads its log twice, the second time mostly from the page cache.

**Tests.** `BadSectorsTest`, and `LogTest.theSoundFramesAfterADamagedSectorAreSaved`.

**Since then.** The original file is [kept and read again](a-log-that-cannot-be-read-for-a-minute-is-thrown-away.md).
