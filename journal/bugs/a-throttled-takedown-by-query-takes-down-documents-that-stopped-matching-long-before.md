# A throttled takedown by query takes down what stopped matching long before

**Found by** an outside tester, a model (case `a-throttled-takedown-by-query-takes-down-documents-that-stopped-matching-long-before`). A document was taken down 25 s after it had been corrected.

**Cause.** A batch was read before the throttle's wait, and a takedown skipped the check that a delete gets.

**Fix.** A batch is read after the wait. A takedown is checked as a delete is, and carries the version as a condition. If that fails it is checked again. It still outranks a write that overlaps it: see [the design](../what-a-job-relies-on.md).

**Test.** `OvertakenJobsTest.aDocumentThatHasStoppedMatchingIsSparedEvenByANewField`, and `ConditionalTakedownTest`.
