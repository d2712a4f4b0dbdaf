# The search box drops a phrase on a field without positions

**Found by** a tester, a model. Its case is `the-search-box-drops-a-phrase-on-a-field-without-positions-and-a-takedown-widens`.

**How it showed.** With `"index_options": "docs"`, `smith -"public record"` took the public record down.

**Cause.** The box is lenient so that a date passes over a word, and a missing position threw the same exception.

**Fix.** A fault in a text field is reported, unless another searched field has the same text. The box refuses a phrase that no text field can run, even in a search.

**Test.** `DroppedClausesTest`

**Cost.** A job, filter or saved search with a phrase must name its fields if one of the default fields has no positions.
