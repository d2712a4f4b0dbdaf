# A log file that was lost with the record of the beginning went unnoticed

**Found by** the model that added the record, by reading. The tester of that fix, a model, showed it on three processes.

**How it showed.** One node lost its older log file and `0.beginning.*`. Health was green, and 50 of 50 complete answers showed 20 taken-down documents.

**Cause.** A log without the record was taken for that of an earlier release, which may begin anywhere.

**Fix.** A release that seals its frames records the beginning before it writes any. So a sealed first frame with no record beside it must be the first that the node ever wrote, or the log counts as empty.

**Cost.** A node that has lost only the record recovers as one with an old disk does.

**Test.** `LogTest.aFileThatIsLostTogetherWithTheRecordOfTheBeginningIsMissed`. The test of an earlier release's log now writes its frame as that release did.
