# A scroll or reindex got 404 for an exclusion that fits nothing

Found by the tester of the new resolver, a model. Its case is `a-scroll-or-reindex-gets-404-for-an-exclusion-that-fits-nothing`.

**How it showed.** Lists that 5c2822c0 took got a 404. It was in no release.

**Cause.** These routes demand some index, which the new resolver took for `allow_no_indices=false`. That option demands that each pattern fits.

**Fix.** Only the option itself does so.

**Test.** `NamedIndicesTest.aPatternNeedFitNothingUnlessTheRequestSaysSo`.
