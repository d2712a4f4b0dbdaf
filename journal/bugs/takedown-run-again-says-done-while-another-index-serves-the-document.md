# `takedown`, run again, says done while another index serves the document

**Found by** an outside tester, a model. The command gave up while a copy's shard had no majority. Run again on a green cluster, it said "is taken down, as it was already", and the copy went on serving the document. Case: `takedown-run-again-says-done-while-another-index-serves-the-document`.

**Cause.** It took the first index's receipt for a finished takedown. The exported list and the console did too. The cluster finished it only at the next erasure.

**Fix.** In the node and not in the command, so that every reader gains: a receipt or a page of the list is given only once the whole lineage has its takedowns. See [the design](../half-done-takedowns.md).

**Test.** `HalfDoneTakedownTest.noAnswerShowsItUntilEveryMemberHasIt` and `norDoesAList`.
