# A full replica that restarted took no takedowns or deletes

Case: `a-full-replica-that-restarts-takes-no-takedowns-or-deletes`, by a tester of the storage fixes, a model.

**How it showed.** Two disks of 300 MB and one of 120 MB were loaded until the small one fell behind, and its node was restarted. Then one document was taken down, and nine tenths were deleted.
After 70 s the receipt did not say `erased`, and the node was still catching up, with 7 MB free. Nothing was lost, and health was yellow.

**Cause.** A copy that has yet to recover declines the coordinators' writes. It would learn of removals from a peer, but `Backfill` waited for room for the puts that came before them, and only those removals could make that room.
A full replica that served had the same fault with any removal that it had missed. A recovery also filled the disk to the floor, where the index can neither flush nor rewrite.

**Fix,** in two parts.

- Every 2 s that a pull waits for room, `Room` takes the peer's deletes and takedowns. It keeps a place of its own in memory, and moves no cursor here or at the peer.
- While both other members serve and answer, a recovery leaves the room for erasure, or seven eighths of the room that it has had if that is less.

Receipts are as before: they say `erased` only after a pass by a copy that serves.

**What failed.** With the first part alone the index could not flush, and the text stayed. Next the room was kept only if it had been enough for the largest segment.
One run in three then still went down to the floor, probably because it started just short of that. That cause was not confirmed.

**Cost.** A nearly full node that restarts may now stay in recovery where it used to spend its room for erasure. If a peer dies meanwhile, it takes some 7 s to notice and go on.
A waiting pull with no place in the peer's log reads all of the peer's ids once more. No format or message changed.

**What it left.** A recovery beside an absent peer, a copy of files and a move: see [the next bug](a-recovery-spends-its-room-for-erasure.md).

**Tests.** In `SmallDiskTest`, `aReplicaThatCannotRecoverForLackOfRoomStillTakesTakedowns` and the four after it failed first. The next two cover the room for erasure, and were written with the fix.
