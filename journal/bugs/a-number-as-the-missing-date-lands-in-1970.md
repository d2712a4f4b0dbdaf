# A number as the missing date lands in 1970

**Found by** a tester, a model. Its case is `a-number-as-the-missing-date-lands-in-1970`.

**How it showed.** `"missing": 1900` on a date of the format `yyyy` counted in 1970.

**Cause.** A JSON number was taken for milliseconds.

**Fix.** It is read in the aggregation's format or the field's, and is milliseconds only if it fits neither. A fraction as the `missing` of whole numbers, which joined a real bucket, gets a 400.

**Test.** `FieldOptionsInSearchTest.aNumberAsTheMissingDateIsReadAsADocumentsIs`

**Cost.** None.
