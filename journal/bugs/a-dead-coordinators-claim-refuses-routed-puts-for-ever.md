# A dead coordinator's claim refused routed puts for ever

**Fixed. Found by** a tester, a model. The case is `a-dead-coordinators-claim-refuses-routed-puts-for-ever`.

**How it showed.** A coordinator was killed between the rounds of 20 versioned puts. Routed puts of those ids still got 429 a minute later.

**Cause.** A claim that might outrank a routed put held it back whatever the time, and only its own coordinator could end it.

**Fix.** [A routed index](../routed-order.md) makes no such claims. A ballot's lease ends by itself.

**Test.** `RoutingRulesTest.aDeadCoordinatorsNumberHoldsUpAnotherRoutingOnlyBriefly`.

**Cost.** The id waits for up to 500 ms.
