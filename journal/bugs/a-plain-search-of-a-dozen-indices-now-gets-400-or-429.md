# A plain search of a dozen indices got 400 or 429

**Found by** a tester of the fixes, a model. On a heap of 512 MB, a page of 434 KB was refused as over 32 MB, and 16 clients had 215 of 240 searches refused. No release had this. Case: `a-plain-search-of-a-dozen-indices-now-gets-400-or-429`.

**Cause.** The fix for uncharged answers also charged every index's unmerged hits, and 300 bytes for each field that `fields` stands for.

**Fix.** Both charges are undone, since nobody had shown a crash without them. [Two were shown later](a-search-of-many-indices-kills-the-coordinator.md), and cured by holding less.

**Test.** `LargeAnswersTest.aPageOfManyIndicesIsNotChargedForTheHitsThatItDoesNotShow`.
