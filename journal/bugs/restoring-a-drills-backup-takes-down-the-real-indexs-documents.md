# Restoring a drill's backup took down the real index's documents

**Found by** an outside tester, a model. The case is `restoring-a-drills-backup-takes-down-the-real-indexs-documents`.

**How it showed.** A copy in a drill cluster had practice takedowns. Its backup was restored into the real cluster under a scratch name. `restore` exited with 0, and the real index lost those documents for good.

**Cause.** The restore's join was checked only among lineages of the cluster. The takedowns of the backup and the list were written afterwards, unchecked.

**Fix.** Their ids are [looked up in the relatives](../lineage-identity.md#implied-joins) before anything is created, and again as they are written. A live one is refused unless `--copy-of` names its lineage. That costs a request for every 250 takedowns, and reads of each id in each relative.

**Test.** `RestoredRelativesTest`, and `LineageSequencesTest`. That one's model had the same mistake, and now expects the refusal.
