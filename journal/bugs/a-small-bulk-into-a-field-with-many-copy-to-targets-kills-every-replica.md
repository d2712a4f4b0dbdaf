# A small bulk into a field with many `copy_to` targets killed every replica

**Found by** an outside tester, a model. Its case is `a-small-bulk-into-a-field-with-many-copy-to-targets-kills-every-replica`.

**How it showed.** A hundred documents of 4 KB, each copied to 200 fields, ended three nodes of 512 MB, and again after a restart.

**Cause.** A put's weight counted sub-fields, and no copies.

**Fix.** That of [the n-grams](a-small-bulk-into-an-n-gram-field-kills-every-replica-for-good.md). Fields that share one analysis are each charged for it, since the write buffer holds it for each.

**Test.** `StoreLimitsTest`, with `COPIES`. The case's folders of `5c2822c0` open with all 100 documents.
