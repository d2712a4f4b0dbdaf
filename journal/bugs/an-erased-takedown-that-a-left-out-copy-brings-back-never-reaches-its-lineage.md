# An erased takedown that a left-out copy brought back never reached its lineage

**Found by** a tester, a model. The case has this file's name.

**How it showed.** An override left out the only copy of an erased takedown, and the index was reindexed. When the copy returned, the old index showed the receipt, and the new one went on serving the text.

**Cause.** [A coordinator sent all takedowns again](takedown-sent-again-after-an-override-says-done-while-a-relative-serves-it.md) once for each epoch, and the merge of a left-out copy begins none.

**Fix.** `FinishedTakedowns` also forgets what it knew whenever a group with left-out copies changes, and once the last is merged. While any is left out, answers spread a takedown before they show it.
Having the controllers unsettle the lineage at a merge was not tried: that raises revisions on which copies and joins rely.

**Cost.** A few more walks of all the lineage's takedowns for each override. While a copy is left out, each answer that shows a takedown writes it to the other members.

**A disk that is put back** is left out only for a while, and begins no epoch. Each coordinator first counted such spells for itself, and so missed one while it was cut off from the controllers. The simulator showed that. The controllers now record each merge in `Group.lastMerge`. A plain count would not do: groups split, merge and are dropped, and the greatest of a lineage's must still change. It costs a few bytes in a group that has had an override.

**Tests.** `ReturningTakedownTest`, whose two cases each failed first, and `FinishedTakedownsTest`.
