# A new synonym makes an alias show what its filter hid

**Found by** a tester, a model. Its case is `a-new-synonym-makes-an-alias-show-what-its-filter-hid`.

**How it showed.** After `sealed => confidential` was added, `must_not match sealed` hid nothing.

**Cause.** Readings were compared only when the default fields changed.

**Fix.** `MappingChange` compares them for any change of analyzers, default fields or field aliases, and the change is refused.

**Test.** `AliasFiltersTest.aChangeOfSettingsIsRefusedIfItChangesWhatAFilterMeans`, `HiddenDocumentsTest`

**Cost.** An operator must rewrite the filter before changing its words' synonyms.
