# A mistyped `--set` stopped every later start

Case: `mistyped-setting-is-kept-and-stops-every-later-start`. Found by the tester of public reports, a model.

**How it showed.** `cluster up --set erase-within-second=600` succeeded, and each later start failed.

**Cause.** Any name and value were written to the nodes' files unchecked.

**Fix.** The settings are parsed as a node would parse them before any file changes, in `cluster plan` too. Another fault was in the same code: a mapping is now read once, so a pipe works, and a node that has joined starts without its mapping file.

**Cost.** Nothing.

**Test.** `OperatorSlipsTest.settingsAreCheckedBeforeTheyAreKeptAndAMappingIsReadOnce`.
