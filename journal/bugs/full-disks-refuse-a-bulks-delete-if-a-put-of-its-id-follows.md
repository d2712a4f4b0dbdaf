# Full disks refuse a bulk's delete if a put of its id follows

**Found by** an outside tester, a model. The delete got 429 with "deletes still work", and the old document stayed. Case: `full-disks-refuse-a-bulks-delete-if-a-put-of-its-id-follows`.

**Cause.** `Operation.absorb` stores only the last of a run of plain writes, so the delete shared the put's refusal.

**Fix.** A put does not join a run that has only deletes. That costs one more round for each id at most, however often a bulk alternates.

**Test.** `WritesTest.nearlyFullDisksTakeADeleteThatAPutOfItsIdFollows`.
