# Takedowns made during a restore could not be exported

Case: `takedowns-made-during-a-restore-cannot-be-exported`. Found by an earlier tester of the commands, a model, whose script was lost. The fixer of the commands, a model, reproduced it with the test below.

**How it showed.** A cluster that was being restored acknowledged takedowns, and refused `receipts` until the restore ended. If it was lost or given up, the next restore served those documents.

**Cause.** The refusal kept a list without the earlier takedowns from passing for whole, but it lasted for the whole restore.

**Fix.** The list is given out once the controllers have [recorded](a-settled-bundle-passes-for-takedowns-in-place.md) that the earlier takedowns are in place. Before then `receipts --incomplete` exports what the cluster has, without the last line, so `takedown --file` takes it and `restore` does not. The messages that suggest discarding a cluster say to export first.

**Cost.** Nothing.

**Test.** `TakedownsInRestoreTest.theTakedownsOfARestoreThatIsGivenUpReachTheNext`.
