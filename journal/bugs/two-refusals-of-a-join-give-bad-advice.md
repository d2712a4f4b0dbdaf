# Two refusals of a join gave bad advice

**Found by** a reviewer of the code, a model. It has no script.

**How it showed.** A second restore of a backup of `b975c48`, after a separate one, suggested `--copy-of` an unrelated index. A refused `PUT /{index}` advised `?lineage=separate`, which it does not take.

**Cause.** The first named whichever candidate came first. The second shared its text with other requests.

**Fix.** The first names every candidate and the earlier copy, and puts `--lineage separate` first. The second says to create the index without its aliases, and to add them separately.

**Test.** `RestorePlacementTest.aDoubtNamesTheCopyThatWasKeptSeparate` and `RestoredRelativesTest.aRefusedCreationGivesAdviceThatWorks`.
