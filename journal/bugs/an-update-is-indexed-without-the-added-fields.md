# An update is indexed without the added fields

**Found by** a tester, a model, who compared searches with a record of 29,650 requests. Every `GET` was right, but no query on a field found 289 of 3,345 documents.

**Wrong guess.** That the write buffer had missed a change of mapping. But the 289 were of all ages, and the ones that were looked at had last been written by `_update`.

**Cause.** Checking a put gives a new `Write`, which counts the fields that are to index it. `UpdateRounds` checked its put and sent the unchecked one, whose count is 0.
So only the index's founding fields indexed it, and a dynamic index has none. An alias that filters by `must_not` on an added field would have shown such a document.
Updates and added fields were built side by side, and the one test of both read its documents by id.

**Fix.** It sends the checked write. Every other caller of the check already did.

**Test.** `LiveMappingTest.anUpdateIsIndexedByTheAddedFieldsAndAddsItsOwn`.
