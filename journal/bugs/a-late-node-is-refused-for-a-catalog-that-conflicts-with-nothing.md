# A late node was refused for a catalog that conflicted with nothing

**Found by** the simulation, at the scale `OVERRIDE`. A data node that started after `accept-loss` exited, and the operator had to give up its catalog.

| seed | cause | fix |
| --- | --- | --- |
| 31000102 at 84943d6a5 | Its catalog only added an index. But another index was still opening in it, which the controllers had opened since. The digest leaves that out, and `onlyAddTo` did not. | Both leave it out, and an index that has opened stays open when the catalog is taken. |
| 31001675 at 84943d6a5 | Its catalog was the very one that was taken after a first loss, one entry later. A second loss had replaced the digest of that. | The `Ancestry` keeps the last basis of each earlier branch. |
| 76 at f0f400ec1 | It alone had an index whose creation was never acknowledged, and a client closed another index before it returned. The manual says that such a node is refused, so the oracle was wrong. | The oracle also excuses a refusal if a loss followed an unanswered change, and a client has asked for another since. The first two seeds still fail under it without their fixes. |

**Not covered.** A deletion that the controllers finish before the node returns still counts as a change, so the node is refused.

**Test.** `LateCatalogsTest`.

**Cost.** After a second loss, each reply to a heartbeat is some 40 bytes longer for each earlier one.

**A second reader,** a model, found the changed oracle looser than the manual: once `CatalogDriver.mayConflict` excuses a refusal, it does so for every node and every later loss of that seed, and it counts a rejected change as unanswered. It can hide a needless refusal, though no loss of data. That is not mended.
