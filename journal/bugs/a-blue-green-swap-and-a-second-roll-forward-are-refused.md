# A blue-green swap and a second roll forward are refused

**Found by** an outside tester, a model. Its case is `a-blue-green-swap-and-a-second-roll-forward-are-refused`.

An index and its copy could not trade their aliases in one request. The second form is [a bug of its own](a-third-swap-is-refused-though-clients-wrote-only-through-the-alias.md).

**Cause.** The way back was opened only by a swap.

**Fix.** A trade opens it, if the copy has no other source (`CopyRecord.edgeForTrade`).

**Test.** `CopyHistoryTest.aTradeCarriesTheLiveIndexsWritesEachTime`.

Carrying writes both ways in a trade [lost data, and was undone](a-refused-trade-leaves-the-copys-deletes-in-the-live-index.md).
