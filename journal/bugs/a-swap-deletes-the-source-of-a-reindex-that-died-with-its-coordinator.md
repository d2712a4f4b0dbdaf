# A swap deletes the source of a reindex that died with its coordinator

**Found by** a tester, a model. Case: `a-swap-deletes-the-source-of-a-reindex-that-died-with-its-coordinator`.

**How it showed.** The reindex died in its coordinator's socket. A swap with `remove_index` then deleted all five documents.

**Cause.** No node can tell that from a reload.

**Fix.** The deletion can be undone: the index is closed, renamed and kept for a day (`ReplacedIndices`, in [swaps that do not guess](../swaps-that-do-not-guess.md)). The case's script demands a refusal, so a replacement gets the documents back as the manual says.

**Test.** `ReplacedIndicesTest` and `MovedAliasesTest`.

**Cost.** The old index keeps its disk and memory for up to a day, and takedowns are written to it too.
