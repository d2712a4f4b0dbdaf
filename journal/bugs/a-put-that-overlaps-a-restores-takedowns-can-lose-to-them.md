# A put that overlapped a restore's takedowns lost to them

**Found by** the developer of [pending joins](../pending-joins.md), a model, by reading.

**How it showed.** A drill's list of 30,000 takedowns was restored beside the real index, on three real nodes. A client put some of those ids to the real index meanwhile. All 141 puts that got 201 were taken down.

**Cause.** `RestoreApi.restore` checked that a bundle's takedowns removed no document of a relative, and then wrote them. With `--copy-of` it checked nothing, even in relatives that the flag did not name.

**Fix.** `RestoredTakedowns` checks and writes under a [hold](../pending-joins.md#holds). The same case then had 118 puts get 500 and 28 get 410, and none was acknowledged. With `--copy-of`, the command names the other relatives in `sparing`.

**Cost.** Two commands, a new view and a second write for each 1,000 takedowns that a relative lacks. That case took 22 s in place of 18, one run each on a busy machine. Such a restore waits for feature version 7.

**Limits.** `--resume` with `--copy-of` finds the lineages joined, so the flag then covers them all. See also [the stranded takedown](a-restores-stranded-takedown-outlives-its-hold.md).

**Tests.** `RestoredTakedownsTest`, and `RestoredRelativesTest.aBundleThatNobodyHasCheckedRemovesNoRelativesDocument`.
