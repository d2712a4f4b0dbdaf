# An exported list signs a receipt for a takedown that is then lost

**Found by** an outside tester, a model. A takedown got 500 and reached one replica. The signed list had its receipt. That node then lost its disk, and the document was served for good. Case: `an-exported-list-signs-a-receipt-for-a-takedown-that-is-then-lost`.

**Cause.** A page comes from one fresh replica, which has every acknowledged takedown and may have more. The first fix for [half-done takedowns](../half-done-takedowns.md) settled a page only in a lineage of several indices.

**Fix.** Every page's unerased takedowns are sent again before it is signed.

**Cost.** A shard that has such a takedown and no majority gives no signed list: its last replica cannot tell whether the takedown was acknowledged. The refusal names `receipts --incomplete`, which saves the receipts unsigned.

**Test.** `HalfDoneTakedownTest.aListedTakedownOutlivesTheOneReplicaThatHadIt`.
