# A bulk's takedown overtakes an earlier put that brings a new field

**Found by** a tester, a model. The case has this file's name.

**How it showed.** One bulk put an id with a new field, and then took it down. The put got 410, and the takedown said that the id was not live.

**Cause.** `PartialWrites` let a takedown pass a write that was not admitted. A put that needs a new field is sent again, and so came after it.

**Fix.** Where the index is changing for a put, its id's takedown shares the refusal and is sent again behind it. If the change fails, the bulk sends the takedown alone, in the quarter of its time that it keeps for that.

**Test.** `LiveMappingTest.aBulksTakedownFollowsAnEarlierPutThatBringsAField`.

**Cost.** That takedown waits for the controllers, as its put does. Those of other ids wait for nothing.
