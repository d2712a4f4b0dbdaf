# An unfit spare was given the seat, and a sound one never was

**Found by** a tester, a model. The case is `an-unfit-spare-takes-the-seat-and-a-sound-one-never-does`.

A spare with a stalled disk stayed `joining` for ever. A voter that ran without its role kept its seat.

**Cause.** `Succession` chose by role and rack, and took a controller for lost only if it was silent. Only data nodes reported their fitness.

**Fix.** Every node reports its `Fitness`, and `letsVote` is the one rule for steps, spares, losses and leaves. A newcomer that seems fit and still does not get seated gives way after the same wait, or 30 s. A drained spare comes last.

**Test.** `ChangingControllersTest`. A newcomer that seems fit and is not seated has no test.

**Cost.** A voter whose disk fails for a minute is now replaced by a spare, and retired.
