# A reindex lends the target's number to an old text

**Found by** a tester, a model. Case: `a-reindex-back-into-the-retired-index-gives-an-old-text-a-failed-writes-external-version`.

**How it showed.** Version 10 got 500, and spread in the index after its retirement. A reindex back stored the text of version 7 as version 10, so the feed's retry got 409. A trial's version 10 did the same with no fault.

**Cause.** No write can lower a number. A reindex guarded a higher one only if the source had supplied it. At the swap the two texts were the same.

**Fix.** A higher number that clients gave the target is a version conflict, unless the reindex gives a number itself. The test showed that a swap back lent the number too, if the old text had none, and that is now refused.

**Left as it is.** A client's write to an id that has no number in the source replaces the target's and inherits its number, as any plain write does. So does the later index of a rollover in a merge.

**Cost.** Such an index takes the reindex only once the id has been written through the alias, with a version as high.

**Test.** `ExternalVersionsTest.aReindexBackLendsNoFailedWritesNumber`, and the three after it.
