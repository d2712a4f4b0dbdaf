# Slices of a pattern do not fit across the swap of a cluster's first index

**Open. Found by** a tester, a model, who attacked [the fix of slices across an upgrade](slices-opened-across-the-end-of-an-upgrade-miss-and-repeat-documents.md), which caused it. The case has this file's name. Release 0.6 sliced such a swap rightly if the number of shards stayed.

**How it showed.** Two slices of `archive*` were opened on either side of a swap to `archive-2`. They gave 206 of 300 documents.

**Cause.** The first index has an early name, and is sliced by runs. The pattern fitted the new index's own name, so its alias, which is that early name, was not looked at.

**A fix that failed.** Every name of the index that the pattern fits now counts in `Slices`. Its unit test passes, but the case still gives 206 documents on real nodes, so the cause above is not the whole. That was not traced.

**Also open** for a pattern that fits both indices but no early name of the new one. Going by aliases that were not asked for made that test pass, but then an export changes its rule whenever such an alias comes or goes.

**Tests.** `SlicesTest.soDoesOneOfAPatternThatFitsTheAliasAndBothIndices`, and `soDoesOneOfAPatternThatFitsOnlyTheIndices`, which is expected to fail.
