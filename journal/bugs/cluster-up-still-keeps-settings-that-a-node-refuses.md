# `--set` still kept two kinds of bad setting

Case: `cluster-up-still-keeps-settings-that-a-node-refuses`. Found by the tester of the commands' fixes, a model.

**How it showed.** `repair-after-seconds=0` and a mistyped `credentials` were kept, and stopped every later start.

**Cause.** [The first fix](mistyped-setting-is-kept-and-stops-every-later-start.md) only parsed the settings. A node checks these two later in its start.

**Fix.** `StartupChecks.requireUsable` makes those checks too.

**Cost.** Nothing.

**Test.** `OperatorSlipsTest.settingsAreCheckedBeforeTheyAreKeptAndAMappingIsReadOnce`.
