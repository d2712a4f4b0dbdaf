# A backup of an index that 5c2822c0 retired by a separate copy passed for current

**Found by** a tester, a model. The case is `a-backup-of-an-index-that-5c2822c0-retired-by-a-separate-copy-passes-for-current`.

**How it showed.** After an upgrade, the alias moved to a backup of the retired index. That undid a redaction and a delete from before the backup.

**Cause.** `5c2822c0` recorded no copy with `lineage=separate`, so nothing said that the index was retired.

**Fix.** An index from before the record lags if it has no alias and another such index has one. That also marks unrelated indices, whose restored backups then need `?catch_up=false` for a first alias.

**Test.** Only the case.
