# A restore into a dynamic mapping stopped half way

**Found by** an outside tester, a model. The case is `restore-into-a-dynamic-mapping-passes-its-check-and-stops-half-way`.

**How it showed.** One document had text where the others had a number. The restore stopped after 2,048 of 3,001.

**Cause.** Each document was checked alone, without the fields that others would add.

**Fix.** The check adds fields in the backup's order. That alone would not do, since the cluster gets documents in another order. So the index is given those fields before any document.

**Test.** `RestoreSafetyTest.documentsThatDisagreeOnANewFieldAreFoundBeforeAnyIsWritten`.
