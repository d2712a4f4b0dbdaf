# A swap after two external reindexes and a delete is refused

**Fixed.** Found by a tester, a model. Its case has the same name.

**How it showed.** After a reindex with `version_type=external`, a plain delete and the same reindex again, the swap got 400 "a lower external version". Nothing is lost.

**Cause.** The reindex makes a number of the source's `_version`. `Comparison` took that for [one that the source had lost](a-swap-after-an-override-gives-the-unredacted-text-the-redactions-version.md), since the delete came before the latest reindex.

**Attempt, undone.** A write with no number was carried if it began no earlier than the view of the target's copy, its `_version` had reached that copy's number, and the edge was in no doubt. The model passed, but the case still got 400 on a real cluster. Which condition failed there is not known. By the code it was unsafe too: a delete would get a low number that a failed put had brought during the first reindex, and that the source had lost since.

**Rejected.** Exempting every version with no number, or every delete. The source may have lost the first numbered version of an id.

**Fix.** A copy's write id says if its number is made up, by inverting the bits of its source (`Version.hasMadeUpNumber`). The source cannot have lost such a number. A new prefix would have doubled the chance that a random write id of an early release passes for a copy's. Copies from before the upgrade have no mark, and are refused as before.

**Tests.** `StoredAgainTest.aDeleteBetweenTwoReindexesThatMakeUpNumbersIsCarried`. The two after it have what must still be refused.

**Cost.** None.
