# The search box drops Oregon from a list of states

**Found by** the tester of clients, a model. The case has this file's name.

**How it showed.** `smith -state:(CA|OR|WA)` did not exclude OR, and `-state:(CA OR WA OR OR)` excluded nothing. Takedowns ran both.

**Cause.** A row of `OR`s counted as one, and at the end of a group as required words.

**Fix.** A spelled operator that follows an `OR` and gets no operand is an alternative itself. A job, a filter and a saved search refuse what is still in doubt: `a OR OR b`, `a AND OR b`, an exclusion that ends in `OR`, and `n:(-5 OR -10)`, which the tester saw match everything.

**Tests.** `SearchBoxTest.anOperatorAmongAlternativesIsOneOfThem`, and rows of `DroppedClausesTest.onlyASearchGoesOnWithoutAClause`.

**Cost.** None.

**A second tester,** a model, found `AND` and `NOT` still lost at the ends of a list (case `the-search-box-drops-andorra-from-the-ends-of-a-list`). They are now alternatives there too.
