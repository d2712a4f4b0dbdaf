# A bulk's takedown overtakes an earlier put that brings a new field

**Open. Found by** a tester, a model. The case has this file's name.

**How it shows.** One bulk puts an id with a new field, and then takes it down. The put gets 410, and the takedown says that the id was not live.

**Cause.** `PartialWrites` lets a takedown pass a write that is not admitted. A put that needs a new field is sent again, and so comes after it.

**Test.** `LiveMappingTest.aBulksTakedownFollowsAnEarlierPutThatBringsAField` is expected to fail. No fix has been tried yet.
