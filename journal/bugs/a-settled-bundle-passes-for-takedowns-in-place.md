# A restore that was cut short could go on without its takedowns

Case: `a-settled-bundle-passes-for-takedowns-in-place`. Found by the fixer of the commands, a model, while reading for ways in which a takedown could come back. The tester of the operator's tools, a model, found its second half separately, as `versioned-put-revives-a-takedown-in-a-restore-begun-before-the-upgrade`.

**How it showed.** A restore was stopped while it wrote its list. Resumed with `--no-takedowns-since-backup`, it succeeded and served a listed document. After an upgrade in the middle of a restore, a feed's versioned puts brought back 48 of 50 ids that the backup had as taken down.

**Cause.** The controllers did not know that a list had been begun. They also took any settled bundle as proof that all takedowns were written, which is false for a restore that f9b1651 began: it wrote a backup's takedowns among its documents. A list exported on that proof would have looked whole.

**Fix.** `restore` tells the controllers when its list was exported, and again when all takedowns are written. Until then the cluster exports no list, takes no put with a version, refuses an older list or none, and does not end the restore.

**Cost.** Two added components in the controllers' command and state, under feature version 2. A cluster below that version, or filled by a program that does not say so, takes puts with a version only once the restore has ended.

**Test.** `TakedownsInRestoreTest.aListThatWasCutShortIsNeitherExportedNorLeftOut`, and `RestoreGateTest`.
