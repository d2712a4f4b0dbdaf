# Unrelated puts make an alias show what its prefix or fuzzy filter hid

**Found by** a tester, a model. Its case is `unrelated-puts-make-an-alias-show-what-its-prefix-or-fuzzy-filter-hid`.

**How it showed.** After 50 other documents with near words were put, a `GET` through the alias gave the hidden one.

**Cause.** A filter's pattern stood for the closest 50 terms, and the new words pushed the hidden one's out.

**Fix.** That of [the put between two rounds](an-alias-shows-a-hidden-document-that-is-put-between-two-rounds-of-a-search.md), which has no cap.

**Test.** `HiddenDocumentsTest`

**Cost.** A short prefix reads the postings of all its terms.
