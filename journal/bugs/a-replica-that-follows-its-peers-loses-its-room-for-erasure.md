# A replica that followed its peers lost its room for erasure

Case: `puts-of-many-different-words-take-the-room-kept-for-erasure`, by the storage tester, a model. It had passed since its first fix, and failed in a run of all the cases at `b9eb49bf`.

**How it showed.** Three disks of 200 MB were loaded until puts were refused, and each had 18 MB left. One node had a segment of 40 MB, and could not
rewrite it. Its peers' largest were 8 MB. The receipts told the truth, and health was yellow.

**Cause.** Each node stops new puts by its own largest segment. Two peers with small ones, or with larger disks, go on acknowledging.
The third stored what they sent down to its floor.

**Fix,** in two parts.

- A replica that serves takes no put, from a coordinator or a peer, that would leave less than a rewrite of its largest segment needs. It falls behind instead, and still takes and erases takedowns.
  Catching up goes a little further than puts under way, or a put that only one replica had room for would keep the others behind for good.
- So that this does not happen among equal disks, no segments are joined into one of over two thirds of the reserve less the floor.

**What was weighed.** The cap alone does nothing for a smaller disk, or for segments that exist already. To refuse puts when any one replica lacks room would let one full disk stop a shard's writes, and a survey does not wait for the third answer.

**Limit.** A copy that must recover, as after a restart, may still go down to the floor. Otherwise three full nodes with large segments of an earlier release might never serve again, and then no delete could make room.
A node whose disk is too small for its shards can so be left without the room. Its receipts stay open, and health is yellow. [A later fix](a-full-replica-that-restarts-takes-no-takedowns-or-deletes.md) narrowed that to times when a peer is away.

**Cost.** Segments are limited to a 60th of a disk of up to 2.5 GB, about a 30th of a larger one, and 3.3 GB, where it was 6 GB. A full disk so has 30 to 120 segments, which slows searches. That was not timed.
A lone full replica stops serving searches sooner.

**Tests.** `ErasureRoomTest.theRoomThatPeersWithSmallerSegmentsLeaveIsEnough` and `SmallDiskTest.aReplicaWhosePeersGoOnStopsBeforeItsRoomForErasureAndCatchesUpOnceThereIsMore`. Both failed first.
