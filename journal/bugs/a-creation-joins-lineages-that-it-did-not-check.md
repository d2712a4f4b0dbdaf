# A creation could join lineages that it had not checked

**Found by** a reviewer of the code, a model. It has no script.

**How it showed.** An index is created with a reused name and a reused alias. If either lineage gained a member after the check, the join could take down that member's documents.

**Cause.** `Create` did not say what had been checked.

**Fix.** It carries each lineage's revision, and the controllers reject a join of any other.

**Test.** `RestorePlacementTest.soIsACreationThatJoinsLineagesWhichHaveChangedSinceItsCheck`.
