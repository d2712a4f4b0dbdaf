# Some settings of a mapping were accepted and ignored

**Found by** the fixer of mappings, a model, by a comparison with OpenSearch 3.9.

**How it showed.** A dynamic index passed its `mapping.total_fields.limit` and `depth.limit`, and took a misspelled field with `allow_unmapped_fields` false. A text with `"similarity": "BM25"` was ranked by the index's own `k1` and `b`. New `properties` of a disabled object got 200, and were dropped.

**Cause.** Each was taken for a setting that changes nothing.

**Fix.** Each is refused by name. None is refused in what is stored or restored, though a stored template that has one must be corrected before it creates another index.

**Test.** `PutValidatorTest.aGuardThatPutsWouldEscapeIsRefused` and `aDisabledObjectGainsNoProperties`; `TemplatesTest.aFieldCannotAskForOtherScoresThanItsIndex`.
