# Receipts replaces the signed list of another index

Case: `receipts-replaces-the-signed-list-of-another-index`. Found by a tester, a model.

**How it showed.** One index's export replaced an unrelated one's list.

**Cause.** Only the ids were compared.

**Fix.** The earlier list must fit the index, by the rule of `takedown --file`.

**Test.** `RestoreSafetyTest.aListIsNotReplacedByThatOfAnotherLineage`.

**Cost.** None.
