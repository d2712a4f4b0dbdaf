# An earlier release's backup takes a name that has no home

**Open. Found by** the developer of [the rule on restored indices](a-restore-forgets-which-index-was-retired.md), a model. It has no script.

**How it shows.** An earlier release backs up a retired index. Restored in a new cluster, it gets its former alias with a 200, though it lacks the writes since the swap.

**Cause.** The backup does not say whether its index lagged, and the new cluster knows nothing of the name.

**Why it is not fixed.** Nothing tells it from a backup of the live index. Refusing was weighed and not built: every earlier backup would need `?catch_up=false` for its first alias, which breaks the restores that those releases describe.

**Test.** `RestoredRelativesTest.aBackupThatDoesNotSayWhetherItLaggedGetsNoNameInANewCluster`, marked `@KnownBug`.
