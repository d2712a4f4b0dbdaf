# `max_docs` picks other documents each time

**Found by** an outside tester, a model. It was a lead: conflicts used the limit up too, and `dry_run` ignored it. So copying N and then deleting N could delete what was not copied.

**Cause.** Up to eight slices raced for the limit, which counted documents read.

**Fix.** Such a job walks in order of id on one thread, and counts only what it changes. The preview is cut to the same number. Writes between two jobs can still change which documents come first.

**Test.** `OvertakenJobsTest.maxDocsPicksTheSameDocumentsForAPreviewACopyAndADelete` and `conflictsDoNotUseUpMaxDocs`.
