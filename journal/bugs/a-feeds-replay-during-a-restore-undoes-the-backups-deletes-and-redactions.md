# A feeds replay during a restore undoes the backups deletes and redactions

Case: `a-feeds-replay-during-a-restore-undoes-the-backups-deletes-and-redactions`. Found by a tester, a model.

**How it showed.** A replayed version stood in place of the backup's later delete or edit.

**Cause.** A plain write keeps its id's number, and the backup's copy lost every tie.

**Fix.** `RestoredTies` writes the copy again at that number. A write with `external_gte` has no ballot, which tells it apart, and stands. A 503 for every id that is still to come would have stopped all feeds, which the manual lets in.

**Test.** `RestoreSafetyTest.aVersionedWriteDuringARestoreEndsAsIfTheBackupHadComeFirst`.

**The oracle.** It let a restored write replace only a lower number, so `RESTORE` seeds 159, 297 and 434 failed on this very fix. It now lets a restored write, and no other, replace a client's exclusive write of the same number. One of the two acknowledged writes must lose, and outside a restore the replay would have got 409.

**Cost.** A read for each versioned copy that is refused, as in a resumed shard.
