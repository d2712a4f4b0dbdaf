# A node that refused all keys passed for ready and green

Case: `a-node-that-refuses-all-keys-passes-for-ready-and-green`. A lead of the fixer of the commands, a model, shown by the tester of those fixes, a model.

**How it showed.** One node's key list was cut short. It gave 503 to every client, yet `GET /` gave 200, so a load balancer would keep it. Health at the others was green, with no warning.

**Cause.** [The fix that refuses the keys](a-key-list-that-cannot-be-read-keeps-revoked-keys-in-force.md) told only the log.

**Fix.** Such a node gives 503 to `GET /`, and makes health yellow with a warning that names it.

**Cost.** None.

**Test.** `SecurityTest.aNodeThatRefusesEveryKeyIsNeitherReadyNorGreen`.
