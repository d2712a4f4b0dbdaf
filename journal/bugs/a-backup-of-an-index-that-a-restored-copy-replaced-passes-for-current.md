# A backup of an index that a restored copy replaced passed for current

**Found by** the operator tester, a model. The case has this file's name.

**How it showed.** An alias moved to a restored index, and clients wrote. A later backup of the replaced index took the alias with a 200, and so did that index itself. So did a backup of a drill's copy.

**Cause.** The record of copies has no edge for a restore.

**Fix.** `BackupLag` counts as rivals the names that have left an index for another family, and for a restored one those of its original. `RestoredCopies` refuses to move a name back between two families that a restore links (`Originals`).
An edge was not tried: a restore gives every document a new version, so no catch-up could use it.

**Cost.** A move back needs `?catch_up=false` even if nothing was written, which the controllers cannot tell.

**A drill in another cluster** knows the original's names from its backup. Its own backups count them as rivals, until the copy is given one of them as an alias. A drill that does so cannot be told from a cluster that has taken over, whose backups are current.

**Tests.** `RestoredCopiesTest`, and `RestoredRelativesTest.anIndexThatARestoredCopyHasReplacedGetsItsAliasBackByNoWay`.
