# The legal mapping makes a dynamic index when it is sent by `PUT`

**Open. Found by** the clients' tester, a model. Its case is `the-legal-mapping-makes-a-dynamic-index-where-a-typo-deletes-everything`. No fix has been tried.

**How it shows.** A misspelled field in a `must_not` then excludes nothing, so a delete by query takes what it was to spare. Given as `--mapping`, the same file makes that request a 400.

**Cause, as read.** docs/legal-mapping.json does not set `dynamic`, and the two ways have different defaults.

**Test.** None yet.
