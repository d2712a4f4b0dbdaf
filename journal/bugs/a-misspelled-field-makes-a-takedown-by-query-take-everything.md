# A misspelled field made a takedown by query take everything

**How it showed.** A takedown of the filings that are not `hled`, for `held`, took all. So did a delete, and an alias with that filter showed all.

**Cause.** A dynamic index takes an unknown name as an empty field, and to exclude by that excludes nothing.

**Fix.** Jobs and filters refuse such a name: see [the options](../missing-fields-in-jobs-and-aliases.md).

**Test.** `MissingFieldsTest`, and `AliasFiltersTest.aMisspelledFieldWidensNoJobAndNoAlias`.

**Cost.** A job that means a field which no document has yet needs `ignore_unmapped`, and an alias needs it mapped.
