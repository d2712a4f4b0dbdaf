# A bulk across a swap acknowledged an item behind a failed one of its id

**Found by** the tester of the record, a model, with its recording load. A delete and a put of one id got 500 and 201. The delete, sent again as the manual says, removed the put. Case: `a-bulk-across-a-swap-acknowledges-an-item-after-an-earlier-one-of-its-id-got-500`.

**Cause.** The old index stored the first item, and turned the second away because its alias had moved. Only then did the first become a 500, as the swap could not take it along. `BulkRun` sent the second again without looking at the first.

**Fix.** Before it sends items again, `BulkRun` refuses those behind any failed item of their id, except takedowns. Only a bulk whose index changes pays for that pass.

**Test.** `ChangingNamesTest.aBulkSendsNoItemAgainBehindAFailedOneOfItsIdButATakedown`.
