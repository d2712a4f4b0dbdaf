# `load` says that saved searches cannot be searched

**Found by** the clients' tester, a model. Case: `load-says-that-saved-searches-cannot-be-searched`.

**Cause.** `MappingFit` walked into the value of a `percolator` field, and took its words for text in unmapped fields.

**Fix.** It skips that value, and counts the record as findable.

**Test.** `MappingFitTest.aSavedSearchIsFindableAndHasNoFields`.
