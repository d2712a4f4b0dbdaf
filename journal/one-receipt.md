# Only one receipt of an id is ever acknowledged

**The problem.** Two takedowns that had both read a live document both stored a receipt, and each was answered with its own.

| option | why not, or why |
| --- | --- |
| Let the lowest stamp win, or read again after storing | Either way a rival that has read, and not stored yet, can arrive after the answer. Choosing one of two values needs consensus. |
| Remove first, and agree on the receipt in a second step | Twice the rounds and fsyncs for every takedown. |
| Give the takedown a ballot, and nothing else | The removal would wait for a paused rival's lease, or for room among the promises. |
| **A ballot, and a stopgap if it is denied twice** | Chosen. |

**In one index.** The claim travels in the version round, so an uncontested takedown has the two rounds that it had. Each round is plain Paxos: it has the takedown that it finds decided, or else proposes its own. The *stopgap* is a takedown with a stamp of view 0. It is above every document and below every other takedown, so it removes the text and can replace no receipt. Whoever next gets a ballot stores its receipt again under that. No message or format is new, and a coordinator of 0.6 can still replace a receipt until it is upgraded.

**In a lineage.** Each member decides by itself, so two can differ. Sending every takedown to one member first was rejected, since the removal would then wait for that member. An answer already waits for all members, and now also until they agree: a later receipt is replaced by the earliest, under a ballot and on the condition that it still stands. Our first rule was to do that for any two receipts that differ, which would have replaced those that were acknowledged apart before a join. So a receipt gives way only to that of a member to which it is *bound*: it is open, and began while the two were together.

**Two wrong guesses.** We first settled nothing unless every member's receipt was recent, so a repeat during a join kept its own. And we took a member's revision for the last change of members, though a new field raises it too. Each coordinator then noted from the catalogs that it heard since when the members had been the same, and forgot it at a restart.

**A third wrong guess.** Each member then had one number in the catalog, and a receipt gave way to the earliest older one unless it was a copy of an older one. That rule looks at the whole lineage, so a deletion changed its verdict: a copy without its original looks like a rival. Every deletion therefore began anew, and so did the smaller side of a join, which left the rivals of that moment apart.

**The rule is on pairs.** A bound receipt gives way to an earlier one, whoever else has either. An answer waits until no pair has anything to change. A deletion only takes pairs away, and a join only adds pairs that no stored receipt is bound by, so an acknowledged receipt stays. The views of all pairs fit in a tree with one edge for each member, since two that were joined to a third are joined to each other.

**Clocks.** By times alone, a repeat from a slow clock would keep its own receipt. So a client's own receipt first gives way to one that is not bound to it in turn. That must not hold for a copy, which would change again once its original was deleted. One bit of the write id, which takedowns did not use, tells them apart.

**A deleted member** may alone have an acknowledged receipt, as when it is deleted just after a join. It then stays in the tree until it is dropped, takedowns are written to it too, and the settlement applies the rule before it goes. A read would not do, since a stranded takedown could surface there afterwards.

| option | why not |
| --- | --- |
| One view for the lineage | Any join leaves the rivals of that moment apart. |
| Settle by the members that the call began with | A third takedown, begun after the join, could be answered with a receipt that is then replaced. |
| Each member's whole history of joins | It grows with the square of the members. |
| Copies carry the view in which their original began | A write id has only its low 10 bits. |
| Confirm each receipt by a second write | One more fsync in every member, for every takedown. |
| Every deleted member takes part | Deleting an index whose shards are lost would no longer let its lineage's takedowns succeed. |

**Limits.** A read can show the receipt of a stopgap, or of an index whose rival is still to be settled, that no takedown was answered with. A repeat from a clock that is behind the first receipt, through one of two indices that are both being joined, can keep its own. Across two indices, both may say `was_live`, since each removed a document. A takedown whose time runs out after its stopgap gets 500.
