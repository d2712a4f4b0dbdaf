# A new component of a search would share a remembered ranking

**Found by** a tester, a model, by reading. No request could show it.

**Cause.** A ranking was remembered by its query and its limit, so a later component of `Search` that changes hits would have been overlooked.

**Fix.** The key is a digest of the whole search, but for the text that it fetches.

**Test.** `RankingMemoryTest`.

**Cost.** About ten more bytes in the digest of a repeated search.
