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

**Two wrong guesses.** We first settled nothing unless every member's receipt was recent, so a repeat during a join kept its own. And we took a member's revision for the last change of members, though a new field raises it too. Each coordinator now notes from the catalogs that it hears since when the members have been the same (`MemberChanges`). Keeping that view in the catalog's entry would be exact, and is the fix for the limit below. It changes a format, and was not tried for lack of time to test an upgrade.

**Limits.** A read can show the receipt of a stopgap, or of an index whose rival is still to be settled, that no takedown was answered with. If the members change between two overlapping takedowns and their settlement, each index may keep its own receipt, or an acknowledged one may give way. The same goes for any other change of a member, if a coordinator that settles them has started, or first heard of the members, since that change. Across two indices, both may say `was_live`, since each removed a document. A takedown whose time runs out after its stopgap gets 500.
