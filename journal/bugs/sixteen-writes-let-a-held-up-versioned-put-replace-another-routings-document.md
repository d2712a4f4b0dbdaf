# Sixteen writes let a held-up versioned put replace another routing's document

**Fixed. Found by** a tester, a model. The case is `sixteen-writes-let-a-held-up-versioned-put-replace-another-routings-document`.

**How it showed.** Routing b's puts rightly got 429 while a's versioned put was stranded. The sixteenth was acknowledged, and later replaced.

**Cause.** A replica kept 16 claims of an id, and dropped the stranded put's though it still outranked the rest.

**Fix.** [A routed index orders by ballot](../routed-order.md), so a stranded write stays below every later one, and nothing has to be remembered.

**Test.** `RoutingRulesTest.aStrandedNumberStaysBelowALaterPut`, and the mutant `number-ranks-in-a-routed-index`.

**Cost.** See that entry.
