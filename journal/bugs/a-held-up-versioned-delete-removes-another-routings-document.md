# A held-up versioned delete removed another routing's document

**Fixed. Found by** a tester, a model. The case is `a-held-up-versioned-delete-removes-another-routings-document`.

**How it showed.** A delete with routing a and version 7 reached one replica, which was cut off. Routing b's put was acknowledged, and vanished when the cut ended.

**Cause.** Only the claim of a put held back another routing, and the deletion record won by its number.

**Fix.** [A routed index orders by ballot](../routed-order.md), so a stranded write stays below every later one, and nothing has to be remembered.

**Test.** `RoutingRulesTest.aStrandedNumberStaysBelowALaterPut`, and the mutant `number-ranks-in-a-routed-index`.

**Cost.** See that entry.
