# A backfill undoes later redactions of documents with an external version

**Found by** an outside tester, a model. Its case is `a-backfill-undoes-later-redactions-of-documents-with-an-external-version`.

After a rollover, a reindex of the old index undid a redaction and a delete, with no conflict.

**Cause.** The higher external version always won, though the later write had named none.

**Fix.** Versions decide only if the target's write named one. Asking for a version other than 0 was tried first, and `RandomOperatorTest` broke it with an inherited one. So a write id now says whether its write named a version.

**Test.** `CopyHistoryTest.anExternalVersionDoesNotOutrankALaterWriteWithNone`.
