# A running takedown narrows, and ends as done, when settings change

**Found by** a tester, a model. Its case is `a-running-takedown-narrows-and-ends-as-done-when-settings-change`.

**How it showed.** A takedown of 40 documents ended without an error after 4, when a default field was removed while it ran.

**Cause.** That of [the takedown that widens](a-running-takedown-widens-when-synonyms-or-default-fields-change.md).

**Fix.** The same: any difference in the reading ends the job with 409.

**Test.** `OvertakenJobsTest.aJobEndsOnceItsQueryWouldMeanSomethingElse`

**Cost.** None.
