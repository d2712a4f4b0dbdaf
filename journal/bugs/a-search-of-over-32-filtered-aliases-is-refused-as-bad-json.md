# A search of over 32 filtered aliases was refused as bad JSON

Found by an outside tester, a model, on 5c2822c0. Its case is `a-search-of-over-32-filtered-aliases-is-refused-as-bad-json`.

**How it showed.** `/state-*/_count` over 50 aliases got a 400 for its nesting depth.

**Cause.** Filters were joined two at a time, each time three levels deeper, and in quadratic time.

**Fix.** `Index.limitedToAny` joins them once, in one flat list. See [one resolver for lists of names](../lists-of-names.md).

**Test.** `NamedIndicesTest.manyFilteredAliasesAddUp`.
