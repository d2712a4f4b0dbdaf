# A key list that could not be read kept revoked keys in force

A lead of the fixer of the commands, a model, shown by the next one, a model, with the test below.

**How it showed.** A list that was copied to a node cut short left the old keys working for good, with only a line in the log. One with the wrong owner takes the same path.

**Cause.** `WatchedKeys` kept the last keys after any failure.

**Fix.** If the file has changed or is gone, and five reads in a row fail, every request that needs a key gets 503 until one succeeds. A file that is as it was last read keeps its keys, so a disk error or a lack of descriptors costs nothing.

**Cost.** A bad copy on every coordinator stops service within 10 s, as it would have stopped their next start.

**Test.** `SecurityTest.aListThatCannotBeReadLeavesNoOldKeyInForce`. Its first form asked `GET /`, and so could not pass.
