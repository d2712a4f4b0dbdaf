# A swap to a refreshed restore revives deleted documents

**Found by** a tester, a model. Case: `a-swap-to-a-refreshed-restore-revives-documents-deleted-before-an-earlier-reindex`.

**How it showed.** A backup, a delete, and a reindex with its swap. Then the backup was restored, brought up to date by a reindex, and swapped in. The deleted document was served again.

**Cause.** A reindex leaves deletes without a version behind, so the index in service had no trace of the id. A swap looks for such leftovers only in a relative, and a restored index is in no family.

**Fix.** It looks for them too if the target's documents may be from a backup, by any chain of copies, and the source may itself be a copy (`CopyRules.mayHaveForgottenDeletes`). A leftover refuses the swap.

**Rejected.** Copying every deletion record: copies that exist already would still lack them. Looking in every target that has documents, which would refuse every merge.

**Cost.** Such a swap reads the ids of both indices. It is refused needlessly if the target is meant to keep documents of an unrelated backup, or of an index that has been deleted since, which may have been one. A reindex of both into a new index passes.

**Tests.** `RefreshedRestoresTest`, and `StoredAgainTest.norDoesOneFromADeletedIndexThatMayHaveBeenABackup`.
