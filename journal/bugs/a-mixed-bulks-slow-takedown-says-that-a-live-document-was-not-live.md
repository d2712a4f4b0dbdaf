# A mixed bulk's slow takedown said that a live document was not live

**Found by** the tester of the replication fixes, a model, in a recorded load with `timeout=40ms`. The takedown held. Case: `a-mixed-bulks-slow-takedown-says-that-a-live-document-was-not-live`.

**Cause.** `BulkRun` tries a takedown again by itself in the last quarter of the time. That try found the first, and answered `was_live: false` to a client that had sent it once.

**Fix.** After a first try whose outcome is unknown, `was_live` is true or null. An exact answer would need every unknown outcome to carry what its first round read, through the whole lineage. We did not build that. It costs nothing.

**Test.** `UpdateApiTest.aTakedownWhoseFirstTryMayHaveRemovedTheDocumentDoesNotSayThatThereWasNone`.
