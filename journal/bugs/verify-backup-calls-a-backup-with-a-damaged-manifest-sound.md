# Verify backup calls a backup with a damaged manifest sound

Case: `verify-backup-calls-a-backup-with-a-damaged-manifest-sound`. Found by a tester, a model.

**How it showed.** A flipped bit in `backup.json` passed, and the restore then blamed the list.

**Cause.** The manifest had no checksum.

**Fix.** Format 6 has one, and so has each note. `--save-mapping` now verifies too.

**Test.** `BackupTest.noFlippedBitOfTheManifestChangesWhatItSays`.

**Cost.** 0.6 cannot read a new backup.
