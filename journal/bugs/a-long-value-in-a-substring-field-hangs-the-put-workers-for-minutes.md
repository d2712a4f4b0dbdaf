# A long value in a substring field hangs the put workers for minutes

**Found by** an outside tester, a model (case `a-long-value-in-a-substring-field-hangs-the-put-workers-for-minutes`). A put of 1 MB, through `keyword` and `ngram`, was never answered.

**Cause.** Lucene's filter copies and walks the whole term for each gram. `html_strip` reads on from every open `<?`, and ICU sorts a run of combining marks by insertion. The budget saw only what came out.

**Fix.** `GramFilter` gives the same terms in linear time, so the put is stored. For the others, `Rescans` charges the budget before the filter sees the text. It does so only in new puts, searches and `_analyze`: a charge at replay would leave an acknowledged document without terms.

**Test.** `BoundedAnalysisTest`, which also compares 2,000 random texts with Lucene's filter.

**Left.** The charges come from reading these filters, and the others were not examined. [The deadline](analysis-goes-on-past-its-deadline.md) was a fault of its own.
