# `takedown --file` left exported receipts late in a restore

Case: `takedown-file-leaves-exported-receipts-late-in-a-restore`. Found by the tester of the commands' fixes, a model.

**How it showed.** While a restore wrote documents, a later list was given to `takedown --file` with a `takedown` key. Every line was left, even one that was taken down already, and the documents were served.
With an `admin` key, 48,004 of 60,004 lines were left because the restore ended meanwhile. The exit code was 1 both times.

**Cause.** [The fix that keeps receipts](giving-up-a-restore-rewrites-the-receipts-of-earlier-takedowns.md) sends such lines as a restore does, and gave up when that was refused.

**Fix.** Once the cluster has the earlier takedowns, a new receipt can replace none, so refused lines are taken down anew. Before then no document is served, and they are still listed and left.

**Cost.** Two more requests for each refused batch.

**Test.** `TakedownsInRestoreTest.receiptsThatAreRefusedLateInARestoreAreTakenDownAnew`.
