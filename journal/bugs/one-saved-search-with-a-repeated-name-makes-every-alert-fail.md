# One saved search with a repeated `_name` made every alert fail

**Found by** a tester, a model. The case is `one-saved-search-with-a-repeated-name-makes-every-alert-fail`.

**How it showed.** A saved search of 1,000 clauses with one name made each percolation that it matched fail with 500.

**Cause.** Clauses of one name were joined by nesting, one level for each, which overflowed the stack. Nothing kept a failure in `describe` to its own search.

**Fix.** A name has a list of clauses, which are run one by one. A search whose names or snippets fail is shown without them, and named among the failures.

**Test.** `ExpandingRequestsTest.theClausesOfOneNameMayBeMany` and `oneSearchsNamesDoNotFillTheAnswer`.

**Cost.** None that is known.
