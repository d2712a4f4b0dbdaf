# A phrase's repeated word was built again for each place

**Found by** `SearchLimitsTest.longStepsLeaveTurnsForCostlySearchesOfAnotherKind`, which passed its 2 s in a whole run. We first blamed the host, which was taking a quarter of the cores. On idle cores it took 0.9 to 2.0 s in twelve runs and failed in two, and `622e13dd` failed too.

**Cause.** Stack samples showed binding, and not matching. A write buffer builds a term's postings at each look-up, and the phrase looked up its one word 60 times: 4 million positions each, with no poll between. Each of eight overruns was noticed only after that.

**Fix.** `PhraseTerms` looks up each distinct word once. The test, unchanged, takes 0.13 to 0.24 s.

**Many different words** still bound without a poll, in a phrase, a Boolean query, a wildcard or a proximity rule. A look-up now says how much it has copied (`Postings.lookUpWork`), and each of those counts that towards its next poll. `BufferBindingTest` shows it. Segments and ordinary buffers copy nothing, so they poll as before.

The first search of a load's buffer still inverts it in one step, at some 10 ns a word, on behalf of all later ones.
