# A backup of an upgraded index cannot be restored under the new reading

**Found by** a tester, a model. The case is `a-backup-of-an-upgraded-index-cannot-be-restored-under-the-new-reading`.

**How it showed.** With `"stopwords": "the,of"` before a synonym that has "of", `restore` said "cannot take the rule", and the live index refused every setting.

**Cause.** All but a live index's definition was read as new, and the new reading refuses some that 5c2822c0 accepted. Stored templates, `load` and a node's `--mapping` file went the same way.

**Fix.** `MappingJson.parseStored` gives those the old reading if the new one refuses them. A definition that a request brings is still refused. A change of settings checks only the definitions that it touches.

**Test.** `AnalyzerSettingsTest.whatOnlyTheOldReadingAcceptsIsTakenFromStorageAlone`.
