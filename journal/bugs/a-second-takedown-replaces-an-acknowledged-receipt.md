# A second takedown replaced an acknowledged receipt

**Found by** a tester, a model. The case has this file's name.

**How it showed.** Of 100 pairs of takedowns that overlapped, about 80 got two different receipts, both with `was_live`, and the record kept one. Two indices of a lineage could each keep their own.

**Cause.** A takedown was a plain write, so the higher stamp won with its body.

**Fix.** [A takedown takes a ballot, and a lineage settles on the earliest receipt.](../one-receipt.md)

**Cost.** A replica notes a promise for each takedown. The rounds of messages are the same.

**Tests.** `RivalTakedownsTest`. The simulation's oracle now also demands one receipt for each id in every seed.
