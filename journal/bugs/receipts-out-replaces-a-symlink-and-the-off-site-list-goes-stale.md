# An export replaced a link, and the list behind it went stale

Case: `receipts-out-replaces-a-symlink-and-the-off-site-list-goes-stale`. Found by the tester of leads, a model.

**How it showed.** `receipts --out LINK` left a plain file in the link's place. A restore with the far list then revived later takedowns.

**Cause.** `DurableFiles.replace` renamed its scratch file over the name that it was given.

**Fix.** It replaces the file that a link leads to. That also covers a linked `api-keys.json`, where the same fault would have kept a revoked key alive. `--out` refuses a link that leads nowhere, and anything that is no plain file.

**Cost.** Nothing.

**Test.** `DurableFilesTest.aLinkStaysAndTheFileThatItLeadsToIsReplaced`, `OperatorSlipsTest.noTakedownIsRevivedByALinkADrillOrTheOrderOfARestore`.
