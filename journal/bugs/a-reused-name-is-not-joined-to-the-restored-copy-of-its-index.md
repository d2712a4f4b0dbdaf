# A reused name was not joined to the restored copy of its index

**Found by** an outside tester, a model. The case is `a-reused-name-is-not-joined-to-the-restored-copy-of-its-index`.

**How it showed.** An index with no takedown was deleted, restored under another name, and created again. Each of the two served what the other took down. Two names of one ended lineage came back as strangers too.

**Cause.** A name that came back gave its index the ended lineage's marks, but did not join the lineage that already had them.

**Fix.** Whoever continues an ended lineage gets its free names as former names (`LineageIdentities.inheritingNames`).

**Test.** `RestorePlacementTest.aNameThatIsUsedAgainJoinsTheRestoredCopyOfItsIndex` and the three after it, and `LineageSequencesTest`, whose model had copied the mistake.
