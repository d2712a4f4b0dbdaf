# A `multi_match` of type `phrase` refused `minimum_should_match`

Case: `phrase-with-minimum-should-match`. Found by a model, from public reports.

**How it showed.** The option, which the manual lists for `multi_match`, got a 400.

**Cause.** Only the other types read it.

**Fix.** It is taken, and has no effect on a phrase, as `operator` has none.

**Cost.** None.

**Test.** `queries.csv`, in `SearchApiTest`.
