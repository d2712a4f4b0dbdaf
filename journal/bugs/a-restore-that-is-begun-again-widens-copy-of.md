# A restore that was begun again widened `--copy-of`

**How it showed.** A restore with `--copy-of mirror` joined `mirror` to the backup's source, and was refused for a live document of the source. Once the restored index was deleted, the same command took that document down.

**Cause.** The flag covered the lineage that `mirror` had "before this restore". The controllers kept that with the restored index, and the join outlived it.

**Fix.** The flag covers just the indices that it names, and may be repeated. So what a command may remove depends on no history, and the record is gone. Keeping the sides with the lineage was the other way. It would have grown for ever, and a join by an alias or a reindex would still have widened the flag unseen.

**Cost.** An operator whose lineage has several indices with the document names each, and a resumed restore needs the flags again. The refusal says which is lacking.

**Tests.** `RestoredTakedownsTest.theWordOnOneIndexCoversNoOtherWhenTheRestoreIsBegunAgain`, `RestoredRelativesTest`, and `RestoreSequencesTest`, which had left the flag out after giving up. With it, 16 of its 40 seeds failed.
