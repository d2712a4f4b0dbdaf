# An earlier release's backup took a name that had no home

**Found by** the developer of [the rule on restored indices](a-restore-forgets-which-index-was-retired.md), a model. It has no script.

**How it showed.** `5c2822c0` backs up a retired index. Restored in a new cluster, it got its former alias with a 200, though it lacked the writes since the swap.

**Cause.** The backup does not say whether its index lagged, and the new cluster knows nothing of the name.

**Fix.** Nothing tells it from a backup of the live index, so `RestoredCopies` asks for `?catch_up=false` at its first alias, unless that comes from the very index that was backed up. Releases before `5c2822c0` had one index, and their backups need nothing.
Asking at every alias was rejected: the index and its copies would need the flag for good. So was taking the flag as a full acceptance, since a retired index that got `previous` could then have replaced the live one.

**Cost.** A whole cluster's restore from `5c2822c0` needs the flag where it adds the aliases. A new backup of such a restored index does not pass the doubt on.

**Tests.** `RestoredRelativesTest.aBackupThatDoesNotSayWhetherItLaggedGetsNoNameInANewCluster`, which was marked `@KnownBug`, and `RestoredCopiesTest`.
