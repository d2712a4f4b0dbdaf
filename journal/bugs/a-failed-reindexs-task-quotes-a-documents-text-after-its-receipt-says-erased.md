# A failed reindex's task quotes a document after its receipt says `erased`

**Found by** an outside tester, a model (case `a-failed-reindexs-task-quotes-a-documents-text-after-its-receipt-says-erased`). The task still showed a value that had not fitted a date field.

**Cause.** The kept result had the mapping's error, which quotes the value.

**Fix.** A kept result has the id, the error's type and the mapped field, and no quotation. A caller that waits still gets the whole error, since that is not kept. Scrubbing results at each takedown would need every coordinator to hear of it before the receipt could say `erased`.

**Test.** `OvertakenJobsTest.aKeptResultNamesAMisfitAndDoesNotQuoteIt`.
