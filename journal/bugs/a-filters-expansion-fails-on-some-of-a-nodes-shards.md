# Expanding words through a filter failed on some of a node's shards

**Found by** `AgainstBruteForceTest`, once a new check had changed which filters it draws. It has no script.

**How it showed.** The search threw, and the node declined its shards. That takes a fuzzy word or a phrase prefix through a filtered alias, on a node that is asked for only some of its shards.

**Cause.** `HolderCounter.narrowSome` ran the filter over a whole segment. A matcher's sets cover only the stretch that holds the searched shards.

**Fix.** Its windows stay within that stretch.

**Test.** `AgainstBruteForceTest`, whose seeds 4 and 11 failed.
