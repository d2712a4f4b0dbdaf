# Erased text was once found after its pass (open)

**How it showed.** `ConcurrentShardsTest` failed once, on an overloaded machine at `9560a716`. Six threads each write, drop, copy and erase one shard of a shared store, while merges run. Just after one erasure had reported nothing left, a segment's file still had a word of a document that was taken down or dropped. The test had passed in every earlier whole run that we have, and erasure's code has not changed since those.

**What it would mean.** Nothing is served, but a receipt could say `erased` while the text is still in a file. We do not know which of the two kinds of word it was, or whether the file was about to go.

**Ruled out, by reading.** A merge's sources are retired before the catalog without them is published, so a pass cannot miss them in between.

**Not yet looked at.** The files of an import that was aborted, and a merge's result that has been written but is not yet in the catalog. The test should also say which word it found, and whether the file stays.
