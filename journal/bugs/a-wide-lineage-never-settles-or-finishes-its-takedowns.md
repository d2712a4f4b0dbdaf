# A wide lineage never settled, or finished its takedowns

**Found by** the simulation: seeds 31000700, 31001686, 31002509, 31003262 and 31003850 of `COLLECTIONS`, at `84943d6a5`.

**How it showed.** A lineage with deleted members stayed unsettled after all faults had ended, so its new indices never opened.

**Cause.** `LineageSettlement` read up to 500 receipts from every member at once. Together those calls needed more memory than a coordinator allows for reads. It admitted the first ones and refused the rest, and the step began again from the first. One seed in 20 allows only 2,000 bytes, but a heap of 256 MB is used up as surely by some 80 members.

The same mistake was in two more places. `ReceiptAmender` read like that, so no receipt ever said `erased`. `LineageDocuments` wrote like that, so a bulk of takedowns got 500 however often it was sent, and no sweep brought them to the last members.

**Fix.** All three go through `MemberCalls`, which sends again what was refused for want of room, for as long as each round gets something through. A round of reads now has at most 2,000 ids over all members, since their outcomes are held together.

**Tests.** `WideLineageTest`, all of whose cases failed first.

**Cost.** None up to eight members. Beyond that, receipts are closed in smaller batches.
