# Only one receipt of an id is ever acknowledged

**The problem.** Two takedowns that had both read a live document both stored a receipt, and each was answered with its own.

| option | why not, or why |
| --- | --- |
| Let the lowest stamp win, or read again after storing | Either way a rival that has read, and not stored yet, can arrive after the answer. Choosing one of two values needs consensus. |
| Remove first, and agree on the receipt in a second step | Twice the rounds and fsyncs for every takedown. |
| Give the takedown a ballot, and nothing else | The removal would wait for a paused rival's lease, or for room among the promises. |
| **A ballot, and a stopgap if it is denied twice** | Chosen. |

**In one index.** The claim travels in the version round, so an uncontested takedown has the two rounds that it had. Each round is plain Paxos: it has the takedown that it finds decided, or else proposes its own. The *stopgap* is a takedown with a stamp of view 0. It is above every document and below every other takedown, so it removes the text and can replace no receipt. Whoever next gets a ballot stores its receipt again under that. No message or format is new, and a coordinator of 0.6 can still replace a receipt until it is upgraded.

**In a lineage.** Each member decides by itself, so two can differ. Sending every takedown to one member first was rejected, since the removal would then wait for that member. An answer already waits for all members, and now also until they agree: a later receipt is replaced by the earliest, under a ballot and on the condition that it still stands. Our first rule was to do that for any two receipts that differ, which would have replaced those that were acknowledged apart before a join. So only a *recent* receipt is replaced: one that is open, and began since the members last changed. It gives way to the earliest older one, unless it is a copy of an older one, and with no older one to the earliest of all.

**Two wrong guesses.** We first settled nothing unless every member's receipt was recent, so a repeat during a join kept its own. And we took a member's revision for the last change of members, though a new field raises it too. Each coordinator then noted from the catalogs that it heard since when the members had been the same, and forgot it at a restart.

**The views are in the catalog.** Each member has one number, the view since which it has been with all earlier members. A join gives a new one only to the smaller side. So the members and the receipts of each earlier term can still be told, and a coordinator that has heard of a join settles the rivals from before it just as one that has not.

| option | why not |
| --- | --- |
| One view for the lineage | Any join leaves the rivals of that moment apart. |
| Settle by the members that the call began with | A third takedown, begun after the join, could be answered with a receipt that is then replaced. |
| Keep the views through a deletion | A member may have a copy of the deleted one's older receipt. Without the original it looks like a rival, and would be replaced though it was acknowledged. It would take a mark on copies, in the format of versions. |
| Each member's whole history of joins | It would cover the smaller side too, but grows with the square of the members. |

**Limits.** A read can show the receipt of a stopgap, or of an index whose rival is still to be settled, that no takedown was answered with. If a member is deleted between two overlapping takedowns and their settlement, or their lineage is the smaller side of a join, each index may keep its own receipt. Across two indices, both may say `was_live`, since each removed a document. A takedown whose time runs out after its stopgap gets 500.
