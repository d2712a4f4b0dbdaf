# Backup and receipts silently left out a closed index

**Found by** an outside tester, a model. The case is `backup-and-receipts-succeed-and-silently-leave-out-a-closed-index`.

**How it showed.** With every other index closed, `backup` and `receipts` without `--collection` exited with 0, as if they had covered the cluster.

**Cause.** They list the indices by `GET /_mapping`, which began to skip closed ones when [lists of names](../lists-of-names.md) came to honour `expand_wildcards`. No release had the bug.

**Fix.** They ask with `expand_wildcards=all`.

**Elsewhere.** The other commands and the console list indices by `_alias` or `_cat`, or ask for one by its name. The commands of `5c2822c0` still miss a closed index on an upgraded node, and the upgrade steps say to use this build's.

**Test.** `RestoreSafetyTest.anExportThatNamesNoIndexSaysThatItLeftOutAClosedOne`.
