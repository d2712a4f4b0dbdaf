# A bulk judged the routing of only the last write of an id

**Fixed. Found by** a tester, a model. The case is `a-bulk-judges-the-routing-of-only-the-last-write-of-an-id`.

**How it showed.** On a routed document, a put, a delete and a put with no routing all got 409. A put and a delete both succeeded.

**Cause.** A run of plain writes is stored as its last, and only that was judged. With no routing, a put is refused where a delete is not.

**Fix.** The run is judged by its first delete, and the puts before that each by the head that was read. It is still one write.

**Test.** `RoutingRulesTest.aCallJudgesTheRoutingOfEachWriteOfAnId`.

**Cost.** None.
