# A disk that came back was discarded with a takedown that an override had left out

**Found by** a second reader, a model, in the rule that [discards a superseded disk](a-rival-on-a-returned-disk-replaces-what-a-get-showed.md), and then scripted. No release had it.
An override leaves out the only copy of a takedown. Its node starts again, and the disk is taken out before the peers have copied it. The node hands over an empty disk.
When the first is put back it is discarded, and the document stays up for good.

**Cause.** A recovery shows only that the peers have what was acknowledged since the last override. A disk was spared if the controllers left it out again, and they did so in too few cases:
not if its node had started on it since the override, and never for its damaged shards.

| fix | against it |
| --- | --- |
| Discard nothing in a shard that has an epoch | An upgrade begins one in every shard, so upgraded clusters would lose the rule. |
| Spare such shards at the node alone | A node that has lost its seat would still drop them, and so it would an unreadable file. |
| **Keep in the log which shards are left out, and name them and the damaged ones at each start** | Chosen. The controllers leave them out again, and the usual hand-over does the rest. |

**A log that is lost** tells of no override. Such a start now names every copy on the disk whose shard has an epoch, so those are handed over before they can be dropped. An upgraded cluster has an epoch in every shard, so there a lost log costs a hand-over. `OverrideRulesTest.norIsOneThatHasLostItsSeatAndItsLog` tests it.

**Tests.** `OverrideRulesTest.aDiskThatWasTakenOutBeforeItWasHandedOverIsNotDiscarded`, and `ShardLedgerTest.aDiskFromBeforeAnOverrideIsLeftOutAgainWithItsDamagedShards`.
