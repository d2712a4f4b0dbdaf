# A third swap is refused though clients wrote only through the alias

**Found by** `JobsTest.anAliasMovesToACopyAndBackWithEveryAcknowledgedWrite`.

An alias went from `v1` to `v2`, back, and to `v2` again. That got a 400: an id "has been written in both".

**Cause.** A write with a condition or a version cannot be told from a noop, so it does not replace a client's write in the target. Every write that `v2` had taken in service counted as one, though the swap back had carried them all to `v1`.

**Wrong guess.** The test kills a node first, so the suspect was the full comparison that runs while a replica is away. The model shows the refusal with no fault at all.

**Fix.** A swap moves `ownSince` of the edge that leads back. That alone leaves the writes that were under way as the alias moved, which are stored again in the new view. So a client's write id now has the revision under which the write began (`WriteIds`), and 48 random bits where it had 64.

**Test.** `CopyHistoryTest.updatesThroughTheAliasNeverConflictWithWhatHasBeenCarriedOver`.
