# A replay through an alias of two lineages revives its takedown by query

**Found by** a tester, a model. Case: `a-replay-through-an-alias-of-two-lineages-revives-its-takedown-by-query`.

**How it showed.** An id was taken down by query through an alias, in an earlier index. Its replay through that alias got 201.

**Cause.** A put looked only at the write index.

**Fix.** That of [the replay after a rollover](a-replay-through-an-alias-revives-a-takedown-after-a-rollover.md).

**Test.** `MovedAliasesTest.takedownsFollowTheWritesOfARollover`.

**Cost.** That of the other fix.
