# A small bulk into an n-gram field killed every replica, at every start

**Found by** an outside tester, a model. Its case is `a-small-bulk-into-an-n-gram-field-kills-every-replica-for-good`.

**How it showed.** Sixty documents of 4 KB, with grams of 3 to 50, ended three nodes of 512 MB with `OutOfMemoryError`, and again as they replayed their logs.

**Cause.** A put's weight was its source's length times its sub-fields. This analyzer makes 48 terms of each character, so several threads each analyzed 16 such documents at once.

**Fix.** `AnalysisMeter` charges each term as it is produced. A put that passes a small allowance is begun again, as the only such one on the node. Replays, catching up, repairs, imports and restores take the same path. [The design](../a-data-node-counts-what-it-builds.md) has the options.

**Test.** `StoreLimitsTest`, with `GRAMS`. The folders that the case left on `5c2822c0` open on the same heap, with all 60 documents.
