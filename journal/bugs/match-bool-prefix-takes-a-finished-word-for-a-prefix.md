# `match_bool_prefix` takes a finished word for a prefix

**Found by** an outside tester, a model (case `match-bool-prefix-takes-a-finished-word-for-a-prefix`). `war in` found "Warrant".

**Cause.** The last term that the analyzer left became a prefix, whatever followed it.

**Fix.** `TextQueries.wordsSoFar` makes a prefix only of a term that ends where the text does, or that ends a graph of tokens. Without the latter, `irs.` lost hits that it had in `5c2822c0`.

**Test.** `QueryTermsTest.aFinishedWordIsNoPrefix`.
