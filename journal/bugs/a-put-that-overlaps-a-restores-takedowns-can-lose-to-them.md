# A put that overlaps a restore's takedowns can lose to them

**Open. Found by** the developer of [pending joins](../pending-joins.md), a model, by reading. It has not been reproduced.

**Cause.** `RestoreApi.restore` checks that a bundle's takedowns remove no document of a relative, and then writes them. A put of one of those ids to a relative, between the two steps, is acknowledged and taken down. A moment earlier it would have had the bundle refused.

**An untried cure.** Hold the relatives' answers from the check to the write, as a pending join does.

**Test.** None. The simulator does not run `RestoreApi`, and no fault of a real node stops a request between the two steps while it lets a put through.
