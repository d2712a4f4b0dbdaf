# A long join never ended while its index kept changing

**Found by** a tester, a model, as a lead: a join of 150,000 takedowns had not moved its alias after 110 s.

**How it showed.** On three real nodes that shared four cores, such a move ended after 65 s and three requests. If a client added a field every 8 s, it had not ended after 150 s, and the lineage never got settled. Puts were not held up.

**Cause.** `LineageSettlement` began again at each new revision, which a new field or alias gives. Also, the sweep before a move forgot what it had finished when its request ran out of time. That was read in the code, and the background sweep hid it.

**Fix.** A settlement goes on while the members and their phases are the same, and reports the latest revision. A sweep that is broken off keeps what it has learnt. With the new fields, the move then took 65 s too.

**The check before an implied join** began again at each new revision too, and the move was refused after five. Each entry now says since which revision it has only gained fields or a routing, or been shut or opened, and the controllers accept a check from that one on (`SeenLineages`). The same goes for a reindex that joins, and for an alias that leaves a lineage. A change of those indices' aliases still makes it begin again, since the move may then mean something else.

**Tests.** `LongJoinTest`, which failed first, and `FinishedTakedownsTest.walksThatAreBrokenOffAddUp`. `LongJoinTest.andThoughItsOtherAliasesDo` shows what is left, and is expected to fail.
