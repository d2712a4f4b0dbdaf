# A backup's mapping was refused if a disabled object had a field

A lead of the fixer of the commands, a model, shown by the next one, a model, with the test below. The operator's tester, a model, found it too: `backups-mapping-is-refused-if-a-disabled-object-has-an-indexed-field`.

**How it showed.** With `"meta": {"enabled": false}` beside `"meta.x"`, the mapping that a node gives, and a backup keeps, could not be read back: `[meta] does not support [properties]`.

**Cause.** `MappingJson.format` nested every dotted name, even in a disabled object or a field.

**Fix.** There it writes the dotted name. `restore` compares fields by their paths, so an earlier backup still restores into a cluster that was created with the original mapping file.

**Cost.** The `mapping.json` of such an earlier backup is still refused, with that message. Accepting it would also index the fields of any disabled object that lists some.

**Test.** `MappingJsonTest.readsBackAPathThatIsDisabledAndHasFields`.

**Still open.** A disabled object's `properties` are now accepted and ignored, so that earlier file is read without the field. `readsItAsAnEarlyReleasesBackupHasIt` shows that, and is expected to fail. What `restore` then says was not tried.
