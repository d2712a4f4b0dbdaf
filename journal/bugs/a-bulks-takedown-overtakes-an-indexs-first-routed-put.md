# A bulk's takedown overtakes an index's first routed put

**Found by** a tester, a model. The case has this file's name.

**How it showed.** One bulk put an id with the index's first routing, and then took it down. The put got 410.

**Cause, fix and cost.** `RoutingGate` was a new way into [the same bug with a new field](a-bulks-takedown-overtakes-an-earlier-put-that-brings-a-new-field.md), and has the same fix.

**Test.** `LiveMappingTest.aBulksTakedownFollowsAnIndexsFirstRoutedPut`.
