# `C++ OR Java` wanted both words

Case: `search-ignores-or-beside-a-plus-sign`. Found by the tester of the commands' fixes, a model.

**How it showed.** A plus before an `OR` cancelled it, and `|` was no OR beside a `field:word`.

**Cause.** Lucene's simple grammar takes any plus for AND, and keeps the first operator that it meets. The classic one has no `|`.

**Fix.** A plus inside or after a word is text, and one before a word is dropped, since every word is required. A lone `|` is OR in both grammars.

**Cost.** Nothing.

**Test.** `SearchBoxTest.orJoinsTheWordsBesideItWhetherOrNotAFieldIsNamed`.
