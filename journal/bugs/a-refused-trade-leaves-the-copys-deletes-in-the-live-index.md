# A refused trade left the copy's deletes in the live index

**Found by** the tester of the swaps' fixes, a model. Case: `a-refused-trade-leaves-the-copys-deletes-in-the-live-index`.

**How it showed.** An index and its copy traded their aliases. The request got 400, but the copy's delete and edit had already reached the live index.

**Cause.** [The fix for trades](a-blue-green-swap-and-a-second-roll-forward-are-refused.md) carried writes both ways, before either way was known to pass.

**First fix.** A trade only compared. It was then refused once either index had been written, and advised the very request that it refused. It also retired both, so that neither could be reindexed into the other.

**Fix.** A trade is a swap from the index to its copy (`CopyRecord.supersedes`), with a check the other way. The check comes first, and only the copy is written. Where the record does not show which is the copy, both ways are only checked.

**Rejected.** Carrying from whichever has been written. A trade that then failed would again leave the copy's deletes in the live index.

**Tests.** `CopyHistoryTest.aTradeCarriesTheLiveIndexsWritesEachTime` and the two after it, and `SwapSequencesTest.soIsEachAmongTradesAndGuests`.
