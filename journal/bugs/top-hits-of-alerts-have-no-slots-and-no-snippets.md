# The top hits of alerts have no slots and no snippets

**Found by** a tester, a model. Its case is `top-hits-of-alerts-have-no-slots-and-no-snippets`.

**How it showed.** A bucket's hit of a `percolate` did not say which document it matched.

**Cause.** Only the search's own hits were described, and checked for edits.

**Fix.** `PercolationRounds` does both for top hits too.

**Test.** `PercolationTest.theTopHitsOfABucketShowTheirSlotsAndSnippets`

**Cost.** None.
