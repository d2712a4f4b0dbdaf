# An upgraded node did not start if its mapping file had a limit

**Found by** a tester of the fixes, a model. Its case is `an-upgraded-node-does-not-start-if-its-mapping-file-has-a-limit`.

**How it showed.** A node of 5c2822c0 whose `--mapping` had a low `mapping.total_fields.limit` exited after its upgrade, though its index existed.

**Cause.** The file was parsed at every start, and new indices had begun to refuse that setting.

**Fix.** A node that has joined a cluster no longer reads the file, so no stricter rule can stop it. Nor does `cluster up` parse the very text that its cluster was created with. A node with an empty disk cannot tell that it will found no cluster, so it still refuses the file, and names the setting to remove. So does `cluster plan`.

**Test.** `OperatorSlipsTest.settingsAreCheckedBeforeTheyAreKeptAndAMappingIsReadOnce`.
