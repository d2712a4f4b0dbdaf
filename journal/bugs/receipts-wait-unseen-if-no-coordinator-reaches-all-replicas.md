# Receipts waited unseen if no coordinator reached all three replicas

Case: `receipts-wait-unseen-if-no-coordinator-reaches-all-replicas`. Found by the tester of the commands' fixes, a model.

**How it showed.** Each of two idle coordinators was cut off from another replica. After four periods none of 20 receipts said `erased`, and health was green, with no warning.

**Cause.** [The extra round](one-cut-link-stops-every-erased-receipt-while-health-is-green.md) helps only if some coordinator reaches all three, and `ReplicaPoll` gave up on a silent replica without a word.

**Fix.** The coordinator on duty makes health yellow, and names a replica that is up but has left its rounds unanswered for half of the period. The receipts still wait for the link, which is safe.

**Cost.** The warning stays until the round after the link is mended, up to a minute.

**Test.** `ErasureHealthTest.itNamesTheReplicaIfNoCoordinatorReachesAllThree`.
