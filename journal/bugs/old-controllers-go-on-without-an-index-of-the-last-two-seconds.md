# Old controllers could go on without an index of the last two seconds

**Found by** a developer, a model, on the case `accept-loss-never-ends-if-a-retired-controller-has-a-later-log`, whose health never advised the override in 4 of 4 runs.

**Cause.** A node stores how far the controllers' log has come at most every 2 s, and a change of the catalog at once. Controllers that start went by the first alone. So after a crash of the whole site, old copies of their folders passed for whole if only the last two seconds were missing. No loss was accepted, so the stored catalogs were never asked for. In the case the controllers then waited for another reason, and the test shows them going on.

**Fix.** A controller takes the later of the two positions, which every heartbeat already had.

**Test.** `DisksTest.aStoredCatalogExposesOldDisksThoughTheNodesRememberNothingLater`.

**Cost.** None.
