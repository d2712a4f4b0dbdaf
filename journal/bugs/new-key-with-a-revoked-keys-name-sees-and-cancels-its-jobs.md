# A new key with a revoked key's name sees and cancels its jobs

**Found by** an outside tester, a model (case `new-key-with-a-revoked-keys-name-sees-and-cancels-its-jobs`). A key that got 403 on an index could read and cancel a job on it. The revoked key's job also ran on.

**Cause.** A job knew its key only by name, and only at its start.

**Fix.** A `Caller` has its key's fingerprint, which a job's description carries between nodes. `JobMandate` ends a job once that key is revoked. A job on a node of an earlier release is still told by name.

**Test.** `SecurityTest.aJobEndsWithItsKeyAndIsHiddenFromTheNextKeyOfThatName`.
