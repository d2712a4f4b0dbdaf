# A job by query takes a busy document to match

**Found by** a developer, a model, in the code.

**How it showed.** A document that was written again during each of 16 looks, and found by each, was copied as it had been read, or taken down with no condition. That version need not have matched.

**Cause.** The rule kept a busy writer from holding off a job, and did so by skipping the check.

**Fix.** After 16 looks a copy runs the query on the very source that it has read. A takedown that has lost to a write sends the version that its search has just found as its condition, so that only one round trip must be free of writes. It tries that 500 times without a pause, and then goes on with the other matches, and fails with a 409 that names the id.

**Test.** `BusyWritersTest`.

**Cost.** A writer can now make a takedown by query fail for its document. On three local nodes none did: nine takedowns beside 1, 4 and 12 writers of one id, at up to 900 puts a second, took 0.04 to 0.22 s. Distant replicas make it likelier.
