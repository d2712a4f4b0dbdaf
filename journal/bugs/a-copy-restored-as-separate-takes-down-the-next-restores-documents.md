# A copy restored as separate took down the next restore's documents

**Found by** an outside tester, a model. The case is `a-copy-restored-as-separate-takes-down-the-next-restores-documents`.

**How it showed.** With the original absent, a drill was restored with `--lineage separate`, and then the real index. The drill's takedowns removed the real index's documents for good.

**Cause.** `RestorePlacement` gave a separate copy the backup's [identity](../lineage-identity.md) when no relative was present, so the next restore joined it.

**Fix.** A separate copy under a new name never gains that identity. So a later restore of the backup gets none of its takedowns, as the option promises.

**Elsewhere.** A name brings its lineage along. Under the name of a deleted relative, `--lineage separate` was silently ignored, and the copy shared its takedowns with the original. That is now refused, unless the name is the backup's own and its lineage has no other index.

**Test.** `RestorePlacementTest.aSeparateCopyThatComesFirstStaysApartFromTheNextRestore` and `aSeparateCopyIsRefusedANameThatWouldJoinItToAnother`, and `RestoreSafetyTest.aSeparateCopyTakesTheListAndNothingFromTheNextRestore`.
