# A takedown by an index's own name is left behind when the name becomes an alias of two

**Fixed. Found by** a tester, a model. The case has this file's name.

**How it showed.** One request deleted the index `news`, and gave its name to two reloads as an alias. A takedown in `news` overlapped it. Both got 200, and `news` showed the document. It needed no fault.

**Cause.** [`PartingGate`](a-takedown-during-a-move-of-an-alias-to-two-indices-is-left-behind.md) looked only at an index's aliases.

**Fix.** It heeds every name by which the takedown may have come. It ends a move that is under way, and withholds its 200 if one of them has left the lineage, or [has come to span several](a-takedown-during-a-rollover-is-confirmed-while-the-alias-shows-the-document.md).

**Also,** as the tester saw by reading, a 410 or a read can be the first to show a takedown that got 500. They now pass the same gate.

**Tests.** `AliasMoveTakedownsTest.norIfTheNameWasTheIndexsOwn`, and the one after it.

**Cost.** Each call by id compares two references when it ends, to see that the catalog is the same.
