# During an upgrade, a stranded write replaces another routing's document

**Fixed, unless both other replicas run 0.6. Found by** the developer of [the fix](a-held-up-versioned-delete-removes-another-routings-document.md), a model, as its remainder.

**How it showed.** A delete with an external version and one routing gets 500, and is on one replica that is then cut off. A put of that id with another routing is acknowledged, and loses to it when the cut ends.

**Cause.** A [routed index's order](../routed-order.md) needs every node to know it. Until then the replicas' claims guard routings, and only a put's claim held another routing back.

**Fix.** The claim of a delete with a higher number holds it back too (`ExistenceClaims.wouldReplace`). The put gets 429 until the delete has arrived or the upgrade has ended.

**Rejected.** Hearing all three replicas before a routed creation would stop those at each restart of the upgrade. Giving such a put a new epoch, which 0.6 understands, lets it override later writes of its own routing if it is stranded itself. Sending a delete's claim as a put's would make replicas of 0.6 heed it, and give rivals wrong answers.

**What is left.** A replica of 0.6 does not heed the claim, and no new code runs on it. So the put still passes if no upgraded replica that it reaches has heard of the delete.

**Test.** `RoutingRulesTest.soItDoesDuringAnUpgrade`.

**Cost.** During an upgrade, a routed put also waits behind a versioned delete of its own routing whose coordinator has died, unless its number is as high.
