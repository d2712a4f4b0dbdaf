# A catch-up deletes a separate copy's own document

**Found by** a developer, a model, by reading. `SeparateCopiesTest` then showed four forms on a real cluster.

**How it showed.** After a reindex with `lineage=separate`, a swap got 200 and deleted a document that only shared its id with a takedown of the other index. It did so if a replica was away during the reindex, on a swap back, and if the takedown came after the reindex. In the fourth form the join refused the move, after the catch-up had replaced the copy's own documents.

**Cause.** Between lineages a catch-up carried a takedown as a delete, onto whatever had the id. The join's check ran afterwards, and found nothing left to protect.

**Fix.** `CollectionService.rehearse` makes the checks of lineages and backups before anything is carried. Between lineages, a catch-up deletes only what the source supplied. Any other document refuses the move, unless the takedown is older than the copy and the two have no earlier history. That replaces a special case in `Comparison`.

**Wrong guesses.** That checking first is enough: a move with `lineage=separate` has no check, and a takedown can come between the check and the walk. That a takedown's view says when it was made: noting its erasure writes it again. So a recent one never deletes, and an old one may refuse. That an old takedown never concerns the target's own document: on the way back, that is the original. A tester, a model, saw the first fix serve it again, in `a-swap-back-between-separate-lineages-serves-a-taken-down-document-again`.

**Cost.** A swap that joins lineages reads their takedowns twice. After a separate swap and a takedown, the swap back needs a join, or a delete in the old index.

**Test.** `SeparateCopiesTest`, and `ImpliedJoinsTest`.
