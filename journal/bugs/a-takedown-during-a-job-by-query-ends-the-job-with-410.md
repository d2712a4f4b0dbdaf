# A takedown during a job by query ends the job with 410

**Found by** a tester, a model. Its case is `a-takedown-during-a-job-by-query-ends-the-job-with-410`.

**How it showed.** A delete by query with `conflicts=proceed` stopped after 990 of 9,990 documents.

**Cause.** `MatchChanger` took the refusal of a document that was taken down between a batch's read and its write for a failure.

**Fix.** It counts a noop.

**Test.** `OvertakenJobsTest.aJobPassesOverWhatIsTakenDownBeneathIt`

**Cost.** None.
