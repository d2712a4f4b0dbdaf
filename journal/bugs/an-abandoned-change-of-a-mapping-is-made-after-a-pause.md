# An abandoned change of a mapping is made after a pause

**Found by** the developer of the jobs' fixes, a model. It came from reading every route that changes something. `PUT _mapping` and `_settings`, a put's new fields and an index that a put creates were all made although the client had hung up. No change of indices, aliases or templates looked at how long it had been held up.

**Cause.** Edits of a mapping share one command, which was given on nobody's behalf.

**Fix.** Each edit asks for its own client once the revision that it changes is fixed. A creation asks for the put's. `Indices.withConfirmed` refuses a request that is as late as a refused write would be.

**Test.** `OvertakenJobsTest.whatAClientAbandonedAtAPausedNodeChangesNothing`, and `HangUpTest.aChangeOfAnIndexThatWasHeldUpIsRefused`.
