# Four small updates of documents with many keys kill the coordinator

**Found by** an outside tester, a model. Four updates of 30 bytes, each of an 8 MB document with 800,000 keys, exhausted a heap of 512 MB. Case: `four-small-updates-of-documents-with-many-keys-kill-the-coordinator`.

**Cause.** A merge built two maps of each object's members, some 20 times the source. Any number ran at once, and only the request's bytes were counted.

**Fix.** `JsonMerge` passes once over the source and keeps nothing of it. What is read, merged, checked and shown takes from `UpdateRoom`. An update that finds no room drops what it has read, waits its turn and reads again: waiting with the source in hand would only have moved the pile. So large updates run one at a time, and may read twice.

**Test.** `LargeUpdatesTest`, `UpdateRoomTest`, and `JsonMergeTest` against a merge of trees. A first test counted the bytes that a merge allocates. It was dropped, since the parser's short-lived garbage alone is about 250 bytes a key.
