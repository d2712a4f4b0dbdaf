# Retiring an index that was rolled over under 0.6 still drops its takedowns

**Fixed, except for an alias that no longer says `is_write_index`. Found by** a tester, a model. The case has this file's name.

**How it showed.** Under 0.6, an alias got two indices at once, took a takedown in the first, and was rolled over. After the upgrade, one request left it on the second alone, with no `is_write_index`. That got 200, and a replay of the document got 201.

**Cause.** An alias from before feature version 9 has `tookWrites` false everywhere. `AliasChange.writersSoFar` read that as "never", though it means "unknown".

**Fix.** If an alias has no writer on record, and any of its indices sets `is_write_index`, all of them count as writers. Its next change records that.

**Test.** `CatalogTransitionTest.orIfItWasRolledOverBeforeItsWritersWereRecorded`.

**Cost.** Retiring an index with takedowns from such an alias needs a join or `lineage=separate`, even if it never took a write. That includes a new alias that only says `is_write_index: false`.

**What is left.** An alias that lost every `is_write_index`, or its write index, before the upgrade ended looks like one that was only ever read. Marking every alias when the feature version rises would close that, and was not tried for lack of time.
