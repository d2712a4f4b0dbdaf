# Two full disks refused gets, deletes and the takedown command

Case: `two-full-disks-refuse-gets-deletes-and-the-takedown-command`, by the core tester, a model.

**How it showed.** One replica's disk filled, the other two acknowledged some documents, and then a second disk filled. A `GET` of such a document got 429, and so did a plain delete of one with an external version.
`quillstone takedown` could not look it up, and left it. One replica down and another full did the same. Nothing was lost.

**Cause.** A version that not all three replicas show is settled by storing it again. A replica asked for room for the whole body, though it had that very version.

**Fix.** A replica that has no room for a batch looks its ids up, and leaves out the versions that it has or has passed. It confirms those once all that its index shows is before the end of its log, as it does for the puts of taken-down ids.

A reply confirms all of a batch or none, so a put that the replica lacks still held up the rest. When a batch that a full replica declined is overdue and has no majority,
the coordinator now sends each version that it read by itself. A document that only one replica can hold is still refused, since it is not safe.

**Cost.** One more look-up for a batch that does not fit. A batch that is split waits up to 400 ms first, and then takes one message for each version read.

**Tests.** `SmallDiskTest.aFullReplicaNeedsNoRoomToConfirmADocumentThatItHas` failed first. `aFullReplicaConfirmsNoDocumentThatItLacks` guards the other side.
`aDocumentThatAFullReplicaLacksHoldsUpNoOtherOfItsRead` was a known bug until batches were split.
