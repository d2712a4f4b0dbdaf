# An alias moved to a backup of its index from before the swap

**Found by** a tester, a model. The case is `an-alias-moves-to-a-backup-of-its-index-from-before-the-swap`.

**How it showed.** A copy was backed up before its swap, and the alias later moved from it to that backup. That undid a redaction and a delete from before the backup.

**Cause.** A backup of the home itself was exempt, though the swap had carried older writes into that.

**Fix.** A lagging backup has no such exemption.

**Test.** `RestoredRelativesTest.aLaggingBackupReachesOnlyTheNamesThatItsIndexHad`.
