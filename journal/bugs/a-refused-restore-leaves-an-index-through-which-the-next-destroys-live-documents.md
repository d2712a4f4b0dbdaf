# A refused restore left an index behind

**Found by** an outside tester, a model. The case is `a-refused-restore-leaves-an-index-through-which-the-next-destroys-live-documents`.

**How it showed.** A damaged backup was refused. Another index's backup, restored under the same name, then took down documents of the first.

**Cause.** The index was created, in the first backup's lineage, before the checksums were checked. The second restore never asked whose lineage it was in.

**Fix.** Every check comes before the creation. An index joins only as it is bound to its backup, and one of another lineage takes no backup. A first version took the empty index that it had just created for a doubtful namesake, and refused it.

**Test.** `RestoreSafetyTest.aDamagedBackupLeavesNoIndex`, `RestorePlacementTest.aNameWithAnotherLineagesTakedownsTakesNoBackupUnlessTheOperatorSaysSo`, and `LineageSequencesTest`.
