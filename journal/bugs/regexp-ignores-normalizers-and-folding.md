# A `regexp` ignores normalizers and folding

**Found by** an outside tester, a model (case `regexp-ignores-normalizers-and-folding`). `Juvenile.*` missed a keyword with the normalizer `lowercase`.

**Cause.** The pattern went to the shards as it came. Only in a query string on a text was it normalized, and there as a whole, which turned `\D` into `\d`.

**Fix.** `RegexpSpelling` puts the literal runs through the field's `TermSpelling`, and gives each class the forms of its members. `trim` and `reverse` are left out, since a run may be the middle of a value.

**Test.** `QueryTermsTest.aRegexpGoesThroughTheNormalizer` and `everyWayOfFoldingFoldsEveryQuery`.
