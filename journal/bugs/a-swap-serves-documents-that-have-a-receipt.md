# A swap serves documents that have a receipt

**Found by** a reviewer of the design, a model. Takedowns with short timeouts got 500 between a reindex and its swap. They then showed a receipt, a 404 and a 410, and after the swap 33 of 90 were served. Case: `a-swap-serves-documents-that-have-a-receipt`.

**Cause.** The first index answered for the whole lineage, and nothing remembered that the second lacked the takedown.

**Fix.** Any outcome that shows a takedown spreads it first, and a name moves only after a sweep. See [the design](../half-done-takedowns.md).

**Test.** `HalfDoneTakedownTest`. The simulation's `LineageOracle` now counts every answer that shows a takedown as its acknowledgement.
