# Restore with a mapping stores and prints the text of taken down documents

Case: `restore-with-a-mapping-stores-and-prints-the-text-of-taken-down-documents`. Found by a tester, a model.

**How it showed.** A taken-down document added fields, or was quoted in a refusal.

**Cause.** The check of another mapping read every put.

**Fix.** The ids of the list and of the index's own takedowns are left out of the check, and are not sent.

**Test.** `RestoreSafetyTest.aTakenDownDocumentNeitherAddsAFieldToAnotherMappingNorIsRefusedByOne`.

**Cost.** 16 bytes of heap for each takedown, with `--mapping`.
