# After a swap the exported list fitted no earlier backup

**Found by** an outside tester, a model. The case is `after-a-swap-the-exported-list-fits-no-earlier-backup`.

**How it showed.** Both `restore` and `takedown --file` refused the only list, as of another collection.

**Cause.** They compared the indices' names.

**Fix.** They compare the lineages' [identity](../lineage-identity.md). For an earlier release's list, `--list-of` gives the operator's word.

**Test.** `RestoreSafetyTest.aListFitsItsLineageUnderAnyNameAndNoOtherUnderItsOwn`.
