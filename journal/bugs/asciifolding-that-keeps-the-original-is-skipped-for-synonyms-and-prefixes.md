# `asciifolding` with `preserve_original` is skipped for synonyms and prefixes

**Open. Found by** an outside tester, a model. Its case is `asciifolding-that-keeps-the-original-is-skipped-for-synonyms-and-prefixes`. No fix has been tried.

**How it shows.** The query string `muño*` misses "Munoz", and with the rule `köln, cologne`, `cologne` misses "Koln".

**Cause, as read.** `TokenFilters.of` calls the filter `STACKING`, so `ChainAnalyzer.upTo` leaves it out instead of using its plain form.

**Test.** `OpenBugsTest.foldingThatKeepsTheOriginalFoldsAPrefix`, which is expected to fail.
