# Lists of takedowns and long searches waited behind bulks

This is also searches-and-takedown-lists-over-16-kib-wait-seconds-behind-small-bulks.

**Found by** the tester of clients and the stress tester, both models. A list of 2,000 takedowns waited up to 27 s behind a load of large bulks. Behind small bulks, searches of 72 KB were up to 1.4 s late.

**Cause.** A body's budget was chosen by its size alone, so each shared one with bulks of its size. A search that waited for room had no timer.

**Fix.** Room is chosen by `Lane`. A bulk is in the lane of removals until `BodyScan` sees its first put. For gzip it looks at the first 4 KiB on arrival. Single puts have lanes too, or the new rule on long silences would have refused them beside any load. A search is refused at once when its own lane is full.

**Cost.** The lanes together can hold more than the two budgets did. Large single puts have a quarter of the room that they had, so fewer are read at once. The `of` label of the two gauges of bodies now names the lane.

**Tests.** `LanesTest.searchesRemovalsAndSinglePutsPassBulksThatFillTheirRoom` and `aLongSearchForWhichThereIsNoRoomIsRefusedAtOnce`. `ServerTest.largeBodiesPastTheBudgetWaitUntilADeadClientGivesItBack` and `manyBodiesThatEachNearlyFillTheBudgetAreAllTaken` now give the server four times the room, so that their single puts have the same as before. I first missed the second, which then failed now and then.
