# Erasure lacked the room that was kept for it

Cases: `erasure-never-ends-on-a-disk-that-is-down-to-its-reserve` and
`puts-of-many-different-words-take-the-room-kept-for-erasure`, both by the storage tester, a model.

**How it showed.** On disks loaded until puts got 429, every pass failed for lack of room.

**Causes.** A pass measured the disk while the sources of its last rewrite were still being freed.
And puts left 1.25 times the largest segment that existed, not twice as the manual said. They did not
count a larger one that a merge was writing, nor that a flush can be over twice the size of its log.
An erasure could also join segments into one that took nearly all of the room.

**Fix.** A rewrite that fails waits for merges and removals, and is tried once more.
`MergeRoom.erasureBytes` is the one sum: puts leave it for the largest segment, written or being
written, and no segments are joined without it. Puts, and merges that only tidy, also count the write
buffers at their size in the heap.

**Cost.** Puts stop sooner on a disk whose largest segment is over about 2% of it, and while large
buffers await their flush on a nearly full one.

**Test.** `ErasureRoomTest`. The second script depends on where the load stops: on two cores the
unfixed build passed it.
