# A running takedown widens when synonyms or default fields change

**Found by** a tester, a model. Its case is `a-running-takedown-widens-when-synonyms-or-default-fields-change`.

**How it showed.** A takedown that previewed 20 documents took down 34, after a synonym or a default field was added while it ran.

**Cause.** `Matches` parsed the query again for each new mapping, and went on with whatever that gave.

**Fix.** `MappingChange` compares both readings over the fields that both mappings have, and the job ends with 409 if they differ. Field aliases count too.

**Test.** `OvertakenJobsTest.aJobEndsOnceItsQueryWouldMeanSomethingElse`

**Cost.** Two more parses when such a setting changes.
