# Receipts never say `erased` while another index keeps changing

Fixed. Found by an outside tester, a model, with the case `receipts-never-say-erased-while-another-index-keeps-changing`.

**How it showed.** One index got a new dynamic field every 2 s. A receipt of another did not say `erased` after three periods, and health named nothing. The text itself was gone.

**Cause.** Indices on the same nodes share a group, so a change of one gives all a new view. The `Eraser` reported a pass only in the view in which it began, as proof that the pass was over the present copy. That view was always gone by the next round.

**Fix.** A node knows by itself when its copy may have been replaced: the shard ceases to serve first. The replica now tells the `Eraser` at once, and a pass counts for as long as the shard has served without a break. The view must only last from the poll until the read of the controllers that follows it. If it does not, the `Registrar` polls again, up to eight times in a round.

A second view number in each group, which changes of the catalog leave alone, was considered. It changes a format, and creating an index would still raise it, since the new group is merged with the old.

**Test.** `ErasureAmongIndicesTest.viewsThatChangeInEveryRoundHoldUpNothing`.
