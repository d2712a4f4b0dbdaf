# A put that got 500 replaced a later update

**Found by** the author of conditional writes, a model, by reasoning, and then scripted. A plain put reached one replica and got 500. That replica stopped.
A conditional write then followed the older version on the other two, and was acknowledged. When the first replica returned, its put won, and so could undo a redaction.
An `external_gte` write did the same to a later `external` one of its number.

**Cause.** A conditional write kept the stamp of what it read, so that no plain write could rank between the two. The put's stamp was higher.

**Fix.** It ranks by its ballot, and a plain write that it passes over finds that out and is stored again. [The design](../conditional-writes.md#a-write-that-got-500-came-back) has the options.

**The oracle had excused it.** Two clauses of `Attempt.mustStayBelow` let such seeds pass, and both are gone.

**Tests.** `BallotRulesTest.aPutThatGot500DoesNotReplaceALaterUpdate` and the six after it.
