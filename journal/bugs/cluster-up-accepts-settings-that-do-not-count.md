# `cluster up` accepted settings that did not count

Case: `cluster-up-accepts-settings-that-do-not-count`. Found by an earlier tester of the commands, a model, whose script was lost. The fixer of the commands, a model, reproduced it with the test below.

**How it showed.** `cluster up --set shards=5` succeeded on a cluster of one shard, which stayed as it was.

**Cause.** The controllers read such settings once, and `cluster.json` takes them only from their own options.

**Fix.** `--set` refuses `collection`, `shards` and `mapping`, and names the option. A restart refuses a change of `copysets`, `founding-nodes` or `restoring`.

**Cost.** Nothing.

**Test.** `RewrittenFilesTest.aSettingThatWouldNotCountIsRefused`.
