# A full replica that restarts takes no takedowns or deletes

Open. Case: `a-full-replica-that-restarts-takes-no-takedowns-or-deletes`, by a tester of the storage fixes, a model.

**How it shows.** Two disks of 300 MB and one of 120 MB were loaded until the small one fell behind, and its node was restarted. Then one document was taken down, and nine tenths were deleted.
After 70 s the receipt did not say `erased`, and the node was still catching up, with 7 MB free. Without the restart it erased, won its room back, and health turned green. Nothing is lost, and health is yellow.

**Cause.** A copy that has yet to recover declines the coordinators' writes. It would learn of removals from a peer, but `Backfill` waits for room for the puts that come before them, and only those removals could make that room.

**No fix has been tried.** To stop it short of its room for erasure would not help, since it still would not hear of the takedown.
It needs a pull of removals alone, which advances no place and vouches for nothing, and erasure that runs before the copy serves.

**Test.** `SmallDiskTest.aReplicaThatCannotRecoverForLackOfRoomStillTakesTakedowns`, marked `@KnownBug`. It passes with the restart left out.
