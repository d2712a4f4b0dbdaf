# A swap to a refreshed restore revives deleted documents

**Found by** a tester, a model. Case: `a-swap-to-a-refreshed-restore-revives-documents-deleted-before-an-earlier-reindex`.

**How it showed.** A backup, a delete, and a reindex with its swap. Then the backup was restored, brought up to date by a reindex, and swapped in. The deleted document was served again.

**Cause.** A reindex leaves deletes without a version behind, so the index in service had no trace of the id. A swap looks for such leftovers only in a relative, and a restored index is in no family.

**Fix.** It looks for them too if the target's documents may be from a backup, by any chain of copies, and the source may itself be a copy (`CopyRules.mayHaveForgottenDeletes`). A leftover refuses the swap. `Relative.fromBackup` remembers the chain once its indices are deleted.

**Wrong guess.** Taking every deleted source for a backup, which needed no new format. A tester, a model, showed that this refused a plain merge: `a-swap-to-a-merged-index-is-refused-once-the-other-source-is-deleted`.

**Rejected.** Copying every deletion record: copies that exist already would still lack them. Looking in every target that has documents, which would refuse every merge.

**Cost.** Such a swap reads the ids of both indices. It is refused needlessly if the target is meant to keep documents of an unrelated backup. A reindex of both into a new index passes. An index from before the record of copies may be a copy of a restored one, so since feature version 8 it counts as one (`OldCopiesTest`). That needlessly refuses some merges into such an index.

**Tests.** `RefreshedRestoresTest`, and `StoredAgainTest.oneThatWasMergedInStaysThoughItsIndexIsDeleted`.
