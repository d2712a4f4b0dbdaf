# Telling replicas what was acknowledged

## The problem

A `GET` that hears from two replicas must know that its version is settled and decided. Otherwise it [marks the third](bugs/a-get-marks-an-absent-replica-that-missed-no-write.md), or [stores it again](bugs/a-get-that-must-store-again-fails-on-full-disks.md), which a full disk refuses.
Replicas learn that from each other only after seconds, and never while one is away. The coordinator knew it when it acknowledged the write.

## Options

| option | against it |
| --- | --- |
| Quicker pulls between replicas | Nothing is learnt while one is away. Not built. |
| A third round before each acknowledgement | It leaves no gap, but every write would wait for it. Not built. |
| The coordinator remembers | The next request goes to another. Not built. |
| **A notice afterwards, with no reply** | A coordinator that dies within 20 ms sends none, and a replica that restarts forgets. |

A notice has a 64-bit fingerprint for each write: of its id, its version and its group's epoch. We first meant to have replicas check the notice's view, and forget when they cease to serve. With the epoch in the fingerprint they need do neither. An acknowledgement holds whatever becomes of one copy, until an override or an accepted loss, and each of those begins an epoch.

## Cost

Three small messages for each group that a coordinator has written to in 20 ms, and 2 MB on each data node. They are sent from feature version 6. It was not timed.

## Tests

Tests of how a read settles a version used an acknowledged write, which now needs no settling. Two failed for getting the right document in place of a refusal: `SmallDiskTest.aFullReplicaConfirmsNoDocumentThatItLacks` and `SlowAnswersTest.butItShowsNoVersionThatItCouldNotStoreOnAMajority`.
They and their neighbours now lose the notices, and assert what they did.
