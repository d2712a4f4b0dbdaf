# The search box splits a subsection at its parenthesis

**Found by** a tester, a model. Its case is `the-search-box-splits-a-subsection-at-its-parenthesis`.

**How it showed.** `401(k) OR 403(b)` found neither.

**Cause.** Every parenthesis ended a word and opened a group.

**Fix.** `BoxTokenizer` keeps in a word the parentheses that touch it and hold no space or operator.

**Test.** `SearchBoxTest.anOperandIsWholeWithItsSigns` and `SearchBoxAlgebraTest`.

**Cost.** The parts of `Smith(1983)` must now be in one field, as those of a word with a hyphen are.
