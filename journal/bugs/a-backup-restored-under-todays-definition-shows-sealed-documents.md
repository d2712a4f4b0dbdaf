# A backup restored under todays definition shows sealed documents

Case: `a-backup-restored-under-todays-definition-shows-sealed-documents`. Found by a tester, a model.

**How it showed.** An alias of an index that was prepared with a later mapping showed a sealed document.

**Cause.** That mapping no longer called the field late, and a document that did not fit was indexed without it.

**Fix.** `RestoreApi.keepLate` marks the fields late before it writes such a document.

**Test.** `RestoreSafetyTest.aFieldThatWasFilledDuringTheBackupIsLateIfADocumentLacksIt`.

**Cost.** Such an index needs `_update_by_query` before it can exclude by them.
