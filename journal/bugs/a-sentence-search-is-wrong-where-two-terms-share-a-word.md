# `/s` and `/p` were wrong where two of their terms share a word

**Found by** a developer, a model, who compared 110 queries before and after [a change for speed](../sentences-in-time.md). There is no case.

**How it showed.** Under the legal mapping, `(u OR c) /s act` counted 1,740 documents of 11,300, where 1,722 match.

**Cause.** The words of a text came from the list that snippets mark, in which the terms of "U.S.C." are joined into one, at the first one's position. A match that began at `c` was then taken to begin at the next word, so the end of a sentence between the two was missed.

**Fix.** `WordStarts` keeps a start for each position.

**Test.** `WordStartsTest.eachWordIsWhereAnalyzingAllOfTheTextPutsIt`, under 21 analyzers.

**Cost.** None.
