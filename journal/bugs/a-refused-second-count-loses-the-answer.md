# A refused second count turned a whole answer into a 429

**Found by** a developer, a model, who timed `/s` on a real cluster. There is no case.

**Cause.** When the shards' shares of a count fall short, the coordinator keeps their answer and counts again. A leaf may refuse that second round as too costly, and any refusal ended the search.

**Fix.** The first answer stands if it has every shard, with its total as `gte`.

**Test.** `SecondCountTest.oneThatIsRefusedLeavesTheFirstAnswer`.

**Cost.** None.
