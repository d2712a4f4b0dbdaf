# Retiring an index that was rolled over under 0.6 still drops its takedowns

**Fixed. Found by** a tester, a model. The case has this file's name.

**How it showed.** Under 0.6, an alias got two indices at once, took a takedown in the first, and was rolled over. After the upgrade, one request left it on the second alone, with no `is_write_index`. That got 200, and a replay of the document got 201.

**Cause.** An alias from before feature version 9 has `tookWrites` false everywhere. `AliasChange.writersSoFar` read that as "never", though it means "unknown".

**Fix.** The catalog records the opposite, `Alias.onlyRead`, so an alias with no record counts as written in each of its indices. The refusal asks the operator, and joins nothing, so [no unrelated document is at risk](a-rollover-of-0-6-now-lets-a-takedown-destroy-an-unrelated-document.md).

**What failed.** The first fix took an `is_write_index` anywhere as the sign of unknown writers. An alias can lose them all before the upgrade. Marking every alias as the feature version rises would have needed a migration, and another for a catalog that `accept-loss` takes back from the data nodes.

**Test.** `CatalogTransitionTest.orIfItIsOlderThanTheRecordOfItsWriters`.

**Cost.** Retiring an index with takedowns from an alias that it got under 0.6 needs a join or `lineage=separate`, even if it never took a write.
