# A put that overlapped a restore's takedowns lost to them

**Found by** the developer of [pending joins](../pending-joins.md), a model, by reading.

**How it showed.** A drill's list of 30,000 takedowns was restored beside the real index, on three real nodes. A client put some of those ids to the real index meanwhile. All 141 puts that got 201 were taken down.

**Cause.** `RestoreApi.restore` checked that a bundle's takedowns removed no document of a relative, and then wrote them. With `--copy-of` it checked nothing, even in relatives that the flag did not name.

**First fix.** Each bundle was checked and written under a [hold](../pending-joins.md#holds). The same case then had 118 puts get 500 and 28 get 410, and none was acknowledged. It took 22 s in place of 18. But the command worked out at each start which relatives `--copy-of` did not cover, so `--resume` found the lineages joined, and the flag covered them all.

**Fix.** The takedowns are [staged, and joined once](../staged-takedowns.md). The controllers record whom the flag covers.

**Cost.** A second write of each takedown that a relative lacks.

**Tests.** `RestoredTakedownsTest`, `RestoreSequencesTest`, and `RestoredRelativesTest.aResumedRestoreTakesDocumentsOnlyFromTheLineageThatTheOperatorNamed`.
