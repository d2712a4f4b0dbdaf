# An index of many shards and fields kept every node from starting

**Found by** an outside tester, a model. Its case is `an-index-of-many-shards-and-fields-works-until-a-restart-and-then-no-node-starts`.

**How it showed.** With 16,384 shards and 1,000 fields, nodes of 1,280 MB took writes, and ran out of heap at the next start.

**Cause.** `FieldTotals` had 16 bytes for every shard and field, used or not: 262 MB. A start made one for each segment, and kept them all.

**Fix.** A shard has entries only for the text and keyword fields that its live documents use, and a start counts all segments into one table. What is in use is counted, and puts are refused once it takes a fifth of the heap.

**Test.** `StoreLimitsTest`, with `SHARDS+FIELDS`, and `IndexRouterTest.putsMustStopOnceTheFieldsOfAllShardsFillTheirShareOfTheHeap`. The case's folders of `5c2822c0` open with all 14,995 documents.
