# A put with no routing during a restore destroys a routed document

**Open. Found by** a tester, a model. The case has this file's name.

**How it shows.** During a restore, a feed puts ids with an external version and no routing. Each that is still to come gets 201, where the original index gave 409. The backup's routed document is never restored, and `restore` exits with 0.

**Cause.** `RestoreGate` holds back only writes that name a routing, and the backup's put then yields to the client's. The test assumes one cure, that a restored put with a routing replaces one with none.

**Test.** `RoutingRulesTest.aRestoredPutWithARoutingReplacesOneThatCameWithNone` is expected to fail. No fix has been tried yet.
