# Receipts said `erased` while a running former data node had the text

Found by the tester of the operator's tools, a model.

**How it showed.** A node lost its data role, cleared its disk, and came back on a copy from before.
It kept the text for ever, and new receipts said `erased`.

**Cause.** Only a data node's `Boot` made it a former holder again.

**Fix.** A node without the role looks at its folder at each start. If there are files it sends
`Suspect`, and is a former holder of all that it once purged, until its `Purger` has removed them. We
did not simply delete what it finds: a folder that the ledger knows nothing of may be someone's only
copy. The command needs feature version 2, and waits for it.

**Cost.** Two listings at such a node's start.

**Tests.** `OperatorTest.aNodeThatFindsFilesWithoutTheDataRoleIsAFormerHolderAgain`, and `RetiredDataTest`.
