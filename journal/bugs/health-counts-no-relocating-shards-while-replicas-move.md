# Health counted no relocating shards while replicas moved

**Found by** a model whose script waited for green and no relocation, and went on after 4 s with two new nodes empty.

**Cause.** The count was a constant 0.

**Fix.** The controllers' status names what is moving off each node. The ledger's moves alone would show 0 between one move's end and the planner's next turn, so those of the last plan count until the next. `_cat/shards` shows `RELOCATING`, and health takes `wait_for_no_relocating_shards`.

**Tests.** `StatusApiTest.aMoveIsCountedAndItsEndCanBeAwaited`, and `OperatorTest.aMoveCountsUntilThePlannerHasFoundThatNoneFollows`. It costs nothing in a search or write.
