# A put that got 500 replaces a later update

**Open. Found by** the author of conditional writes, a model, by reasoning, and then scripted. A plain put reaches one replica and gets 500. That replica stops.
A conditional write then follows the older version on the other two, and is acknowledged. When the first replica returns, its put wins.
An `external_gte` write does the same to a later `external` one of its number.

The history is linearizable, since the put may take effect at any time. But it breaks the promise that a write never overrides one that starts after its 500, and the later write may be a redaction.

**Cause.** A conditional write keeps the stamp of what it read, so that no plain write can rank between the two. The put's stamp is higher.

**Why it is not fixed.** The two replicas cannot tell a put that was given up on from one that is about to be acknowledged. Ranking above the first means ranking above the second, which then loses an acknowledged write
(the mutant `condition-takes-a-new-stamp`). So plain writes would have to be confirmed too, and could get 500 in a healthy race. That was not built.

**Until then,** send a put or delete that got 500 again until it is acknowledged. A takedown is never undone.

**Test.** `BallotRulesTest.aPutThatGot500DoesNotReplaceALaterUpdate`, which is expected to fail. `Attempt.mustStayBelow` lets seeds pass with this bug, and that clause must go with it.
