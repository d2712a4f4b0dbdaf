# During an upgrade, a stranded write replaces another routing's document

**Open until the upgrade from 0.6 has ended. Found by** the developer of [the fix](a-held-up-versioned-delete-removes-another-routings-document.md), a model, as its remainder.

**How it shows.** A write with an external version and one routing gets 500, and is on one replica that is then cut off. A put of that id with another routing is acknowledged, and loses to it when the cut ends.

**Cause.** A [routed index's order](../routed-order.md) needs every node to know it. Until then the cluster guards routings as 0.6 did.

**Test.** `RoutingRulesTest.soItDoesDuringAnUpgrade` is expected to fail.
