# Erased text can outlast its pass (open)

**How it showed.** `ConcurrentShardsTest` failed on an overloaded machine at `9560a716`. Six threads each write, drop, copy and erase one shard of a shared store, while merges run. Just after one erasure had reported nothing left, a segment's file still had a word that should have gone.

**To repeat it,** run that test again and again in 28 processes on 32 cores. It showed 8 times in 148 runs, and 3 times in 56 with the jars of `43dd70f5`. Releases were not tried.

- The file always had just two matches that should have gone. That looks like one document, with its term and its source.
- Ten times they were of a dropped shard, and once of a takedown.
- The file had hundreds of other documents, and went 33 to 797 ms later. In this test merges never rest, so a quiet store might keep it longer.

**What it means.** No search showed such a document. But a receipt could say `erased` while the text is still in a file.

**Ruled out, by reading.** A merge's sources are retired before the catalog without them is published, so a pass cannot miss them in between.

**Not yet looked at.** Whether a flush or a merge copies a dead document without marking it as one to erase, and whether the test's pattern can match bytes that are no document.
