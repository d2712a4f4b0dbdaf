# Giving up a restore rewrote the receipts of earlier takedowns

Case: `giving-up-a-restore-rewrites-the-receipts-of-earlier-takedowns`. Found by the tester of the commands' fixes, a model.

**How it showed.** A restore was cut short while it wrote its list of takedowns. The tester followed the manual: `receipts --incomplete`, `takedown --file` on a
new cluster, and `restore`. Of 2,500 receipts, 1,000 had a new time for good. No document came back. The tester's repeats had run out of time in the last `receipts`.
The fixer's runs, before and after the fix, all ended, so no hang was seen.

**Cause.** `takedown --file` kept only a line's id and reason, and a restored takedown yields to one that is there. The same befell a list that `restore` refuses and
tells the operator to give to `takedown --file`.

**Fix.** On a cluster that is being restored, `takedown --file` sends exported receipts as a restore does.

**What was weighed.** Leaving restored takedowns out of `--incomplete` would still change the given-up cluster's own receipts. Letting the earlier of two receipts win
would replace one that the cluster has acknowledged, so a bare id that is taken down before the restore keeps its new receipt.

**Cost.** Such lines need an `admin` key, since a `takedown` key must not choose a receipt's time and author. With another key they are listed and left.

**Test.** `TakedownsInRestoreTest.receiptsThatAreGivenToARestoringClusterStayTheOriginalOnes` and `SecurityTest.onlyAnAdministratorBringsInReceipts`.
