# Percolating a batch against named searches killed the coordinator

**Found by** a tester, a model. The case is `percolating-a-batch-against-named-searches-kills-the-coordinator`.

**How it showed.** 1,000 documents against 10,000 saved searches with a `_name` ran the coordinator out of heap.

**Cause.** A map entry, a key and a list were kept for each hit and slot, uncharged. Without highlights that loop had no deadline.

**Fix.** `HitNotes` keeps a bit set for each name, and spells the fields out as it writes them. Their size counts towards the 100 MiB of a page, and against the room for answers. A hit whose names pass 4 MiB is shown without them, and named among the failures. The loop always has a deadline.

**Test.** `ExpandingRequestsTest.theNamesOfAllHitsCountAsTheirText` and `oneSearchsNamesDoNotFillTheAnswer`.

**Cost.** A percolation whose names outlast its `timeout` gets 429, where it was answered late.
