# A load made replicas forget a stranded put, which then replaced another routing's document

**Fixed. Found by** a tester, a model. The case is `a-load-makes-replicas-forget-a-stranded-put-that-then-replaces-another-routing`.

**How it showed.** After 70,000 puts into another index, a put was acknowledged that a stranded one of another routing then replaced.

**Cause.** Claims of writes that had ended filled the node's one table, and the oldest went first.

**Fix.** [A routed index orders by ballot](../routed-order.md), so a stranded write stays below every later one, and nothing has to be remembered. Claims that have ended also go first now.

**Test.** `RoutingRulesTest.aStrandedNumberStaysBelowALaterPut`, and the mutant `number-ranks-in-a-routed-index`. Also `ExistenceClaimsTest.writesThatHaveEndedMakeRoomBeforeOneThatIsUnderWay`.

**Cost.** See that entry.
