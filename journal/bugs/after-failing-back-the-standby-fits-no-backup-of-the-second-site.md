# After failing back the standby fits no backup of the second site

Case: `after-failing-back-the-standby-fits-no-backup-of-the-second-site`. Found by a tester, a model.

**How it showed.** The successor's standby was refused as the predecessor's.

**Cause.** Only the clusters' ids were compared.

**Fix.** A standby that has a mark of the backup's cluster is a successor's.

**Test.** `StandbyListTest`.

**Cost.** None.
