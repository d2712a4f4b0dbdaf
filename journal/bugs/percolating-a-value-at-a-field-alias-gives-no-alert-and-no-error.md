# Percolating a value at a field alias gives no alert and no error

**Found by** a tester, a model. Its case is `percolating-a-value-at-a-field-alias-gives-no-alert-and-no-error`.

**How it showed.** `{"caption": "Smith"}` matched nothing, where its put gets a 400.

**Cause.** Only puts were checked for such values.

**Fix.** `Percolation` makes the same check.

**Test.** `FieldOptionsInSearchTest.aFieldAliasTakesNoValueInAPutOrAPercolationButAnyEmptyOne`

**Cost.** One pass over each document for each field alias.
