# New default fields stop a filter from hiding by later fields

**Found by** a tester, a model. Its case is `new-default-fields-stop-a-filter-from-hiding-by-later-fields`.

**How it showed.** After `default_field` went from all fields to those that existed, an alias with `-sealed` showed a document with that word in a new field.

**Cause.** `MappingChange` compared the query over the present fields alone. A job had the same gap.

**Fix.** Both mappings get a stand-in text for each pattern among the default fields. Boosts are now left out at every depth.

**Test.** `WidenedExclusionsTest.defaultFieldsMustTakeInTheSameLaterFields`

**Cost.** Such a change gets a 400, or ends a job with 409.
