# A replay through an alias revives a takedown after a rollover

**Found by** a tester, a model. Case: `a-replay-through-an-alias-revives-a-takedown-after-a-rollover`.

**How it showed.** After `is_write_index` had moved, a replayed put of a taken-down id got 201, and the alias showed it.

**Cause.** Lineages were joined only when a name left an index.

**Fix.** A put or an update through an alias reads the id in each of its other lineages, and gets 410 for a takedown (`SpanningAlias`). That also cures `a-replay-through-an-alias-of-two-lineages-revives-its-takedown-by-query`. The first fix joined the two, and [was undone](a-rollover-of-0-6-now-lets-a-takedown-destroy-an-unrelated-document.md).

**Test.** `MovedAliasesTest.takedownsFollowTheWritesOfARollover`, and the two after it.

**Cost.** One read for each other lineage of the alias, whose shards must have a majority. An alias of one lineage reads nothing.
