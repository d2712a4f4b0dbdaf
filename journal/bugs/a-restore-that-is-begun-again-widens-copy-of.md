# A restore that is begun again widens `--copy-of`

**Open.** A restore with `--copy-of mirror` joins `mirror` to the backup's source at its binding. If it is refused later for a live document of the source, a `--resume` is refused too. But deleting the index drops its `RestoreRelatives` and leaves the join, so the same command then covers the source, and takes that document down.

**To see it.** Cut the restore short before its takedowns are in place, put one of their ids to the source, delete the restored index, and run the command again.

**Until it is fixed,** read `--copy-of` as covering every index that `_cat/indices` shows in that lineage.

**The fix** is to keep the sides with the lineage, or to have the flag cover only the indices that it names, and take several.
