# An export after an override passes for whole

**Found by** a model, in reading [the same gap in jobs by query](a-job-by-query-after-an-override-says-done-and-the-left-out-copy-brings-its-matches-back.md). It has no case but its test.

While an override had left a copy out, `quillstone receipts` and `quillstone backup` exited with 0, though that copy may have acknowledged writes and takedowns that they lack.

**Cause.** An export asked only whether a restore was running.

**Fix.** The origin of an export names the nodes that are left out, and both commands fail once they have written their files. A refusal would leave a cluster that has just lost disks without a backup, until its operator gave up the last copies. The copies that an upgrade from an early release leaves out as a precaution do not count.

**Cost.** Scheduled exports report failure until each such node is back or given up.

**Limits.** The files do not record the doubt, so a restore takes them as whole. Nor does a backup that is resumed after the merge report it. A client that pages through the routes must read `left_out` itself.

**Test.** `OverridesTest.noJobByQueryAndNoExportSucceedsWhileACopyIsLeftOut`, in which the list's export exited with 0 before.
