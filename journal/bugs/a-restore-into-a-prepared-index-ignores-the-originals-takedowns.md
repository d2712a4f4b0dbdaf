# A restore into a prepared index ignored the original's takedowns

**Found by** a reviewer of the design, a model. The case is `a-restore-into-a-prepared-index-ignores-the-originals-takedowns`.

**How it showed.** An index that was created with `?restoring=true` served them.

**Cause.** Only the command's own creation joined a lineage.

**Fix.** The binding joins. That also gives a second index a way to get newer takedowns before its restore.

**Test.** `RestoreSafetyTest.aPreparedIndexJoinsTheOriginalUnlessThatWouldLoseADocument`.
