# A refused trade left the copy's deletes in the live index

**Found by** the tester of the swaps' fixes, a model. Case: `a-refused-trade-leaves-the-copys-deletes-in-the-live-index`.

**How it showed.** An index and its copy traded their aliases. The request got 400, but the copy's delete and edit had already reached the live index.

**Cause.** [The fix for trades](a-blue-green-swap-and-a-second-roll-forward-are-refused.md) carried writes both ways, before either way was known to pass.

**Fix.** That part of it is undone, since a refusal is the lesser bug. A trade only compares.

**Still open.** A trade is refused once either index has been written, and the refusal wrongly advises a move in one request. Write the id alike in both. Carrying one way, and only comparing the other, has not been tried.

**Test.** `CopyHistoryTest.anIndexAndItsCopyTradeTheirAliasesOnlyWhileTheyAgree`, which replaces one that expected the writes to be carried.
