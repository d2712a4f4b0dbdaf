# A backup's mapping was refused if a disabled object had a field

A lead of the fixer of the commands, a model, shown by the next one, a model, with the test below. The operator's tester, a model, found it too: `backups-mapping-is-refused-if-a-disabled-object-has-an-indexed-field`.

**How it showed.** With `"meta": {"enabled": false}` beside `"meta.x"`, the mapping that a node gives, and a backup keeps, could not be read back: `[meta] does not support [properties]`.

**Cause.** `MappingJson.format` nested every dotted name, even in a disabled object or a field.

**Fix.** There it writes the dotted name. `restore` compares fields by their paths, so an earlier backup still restores into a cluster that was created with the original mapping file.

**Test.** `MappingJsonTest.readsBackAPathThatIsDisabledAndHasFields`.

**The backups that f9b1651 had written already.** A disabled object's `properties` came to be accepted and ignored, so such a file was read without the field, and `restore` then refused the index and advised that very file. `NestedFields` now gives those fields their dotted names, wherever a stored definition is read. That release wrote `properties` before `type` and `enabled`, which tells its files from a mapping that lists fields only to have them ignored. To have `restore` add the fields would have marked them as late. `readsItAsAnEarlyReleasesBackupHasIt` now has that release's very text, and reads it as a restore does.
