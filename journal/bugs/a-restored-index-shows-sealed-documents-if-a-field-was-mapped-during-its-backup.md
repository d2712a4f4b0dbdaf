# A restored index shows sealed documents if a field was mapped during its backup

Case: `a-restored-index-shows-sealed-documents-if-a-field-was-mapped-during-its-backup`. Found by a tester, a model.

**How it showed.** An alias of the restored index showed a sealed document.

**Cause.** A document that did not fit the later fields was indexed without them, and the mapping did not say so.

**Fix.** `RestoreApi.keepLate` marks those fields late before it writes such a document.

**Test.** `RestoreSafetyTest.aFieldThatWasFilledDuringTheBackupIsLateIfADocumentLacksIt`.

**Cost.** Such an index needs `_update_by_query` before it can exclude by them.
