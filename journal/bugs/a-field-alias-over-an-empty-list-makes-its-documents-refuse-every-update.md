# A field alias over an empty list makes its documents refuse every update

**Found by** a tester, a model. Its case is `a-field-alias-over-an-empty-list-makes-its-documents-refuse-every-update`.

**How it showed.** An alias was added over `"judges": []`, and each update of that document then got 400.

**Cause.** Adding an alias and checking a put had two ideas of a value.

**Fix.** Both ask `SourceFilter.hasValueAt`.

**Test.** `FieldOptionsInSearchTest.aFieldAliasTakesNoValueInAPutOrAPercolationButAnyEmptyOne`

**Cost.** None.
