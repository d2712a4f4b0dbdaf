# A document's routing stayed on disk after its receipt said erased

**Found by** a tester, a model. The case has this file's name.

**How it showed.** A party's name, used as a routing, was in the log's history on every replica long after `erased`, and in a file of tombstones if the document had been deleted first.

**Cause.** A routing is part of a version, and erasure took versions for free of text.

**Fix.** The history and the manifest's list of unindexed documents keep no routings, since they only compare versions. A start deletes the history files of 0.6. A pass rewrites any file of tombstones in which a delete with a routing has been followed by a takedown, and leaves that routing out. A digest in its place would have changed the format, and a name's digest is easily guessed.

**Limit.** A plain delete keeps its routing beside its id, until the id is taken down.

**Cost.** A pass reads each new file of tombstones once. It reads those with routings at every pass, with a look-up for each routing, and the disk keeps room to rewrite the largest. An upgraded node starts with no history, so a peer that has been away since before then compares its shards.

**Tests.** `ErasureRulesTest.noFileKeepsTheRouting`, and the engine's `ErasureTest.norIsTheRoutingOfItsEarlierDelete`.
