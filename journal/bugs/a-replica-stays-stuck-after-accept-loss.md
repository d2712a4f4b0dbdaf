# After an accepted loss, a replica stayed stuck, or dropped a last copy

**Found by** the simulation, in `OVERRIDE` seeds 5009387 and 5009467. A replica stayed at "recovered, and waiting to record it" until its view changed.

**Cause.** Its disk was [superseded](a-rival-on-a-returned-disk-replaces-what-a-get-showed.md), and not yet discarded when the loss was accepted. At the next start two things raced. Its recovery ended, asked for the copy to be dropped, and waited for the drop to end the duty.
The controllers' answer to `Predates` left the copy out, which called the drop off. Nothing told the recovery.

The other order was worse, and no seed had shown it. If the answer came late, the copy was dropped before it could be left out. The marks that would have stopped the recovery were among the lost entries, so the last copy of an acknowledged takedown went with it.

**Fix.** `SupersededCopies` gives up no copy until the declaration is on record, nor one that is left out. `Recovery` no longer remembers that it has asked for a drop. It asks whether one is pending, and so goes on when none is.
On the code of `5c2822c0` both seeds fail, and with only this change both pass.

A first script put the old disk back just as the loss was accepted, and passed without the fix. The scene needs a start on that disk before the loss, so that only its log knows it to be superseded.

**Tests.** `AcceptedLossTest` in `replication`. Without the fix the replica is stuck at 33 of its 40 delays, and the takedown is lost.
