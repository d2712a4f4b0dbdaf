# The console cut the start of a second takedown's reason

Case: `console-cuts-the-reason-of-a-second-takedown`. Found by the tester of the commands' fixes, a model.

**How it showed.** After one receipt the dialog opened with the focus on Close, so the first spaces that were typed closed it and opened it again.

**Cause.** [The new dialog](console-shows-one-documents-receipt-in-anothers-dialog.md) was opened before its form was shown again. That fix's tests typed into the field by name, and so missed it.

**Fix.** The dialog is drawn first.

**Cost.** Nothing.

**Test.** The end of `ConsoleFaultsTest.anOutcomeShowsOnlyWithItsOwnDocument`.
