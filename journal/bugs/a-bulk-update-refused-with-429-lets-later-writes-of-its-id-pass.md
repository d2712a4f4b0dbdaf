# A bulk's update gets 429, and later writes of its id pass

**Found by** an outside tester, a model. The answer had no room for an update's source. A later delete of its id got 200, and the upsert, sent again, revived the document. Case: `a-bulk-update-refused-with-429-lets-later-writes-of-its-id-pass`.

**Cause.** Only a refusal by the replicas held up an id's later actions. This one was an exception, which took another way out.

**Fix.** `UpdateRounds` has one way to end an action, and goes by its status. `BulkRun` applies the same rule to an item that is refused before it is sent.

**Test.** `UpdateApiTest.anUpdateWhoseSourceHasNoRoomInTheAnswerHoldsUpItsId`, and `BulkRunTest`.
