# A cleanup that spares an alias deletes the index that the alias has just moved to

**Found by** a tester, a model. Case: `a-cleanup-that-spares-an-alias-deletes-the-index-that-the-alias-has-just-moved-to`.

**How it showed.** `DELETE /filings-*,-filings` overlapped a swap, and deleted the index that had just got the alias.

**Cause.** The list became ids once, and each later try used those.

**Fix.** The `Rename` carries the aliases that it rested on (`NamesSeen`). The controllers reject it if they have changed, and the request is read again.

**Test.** `NamesSeenTest.noIndexIsDeletedThatHasGainedAnAlias`.

**Cost.** None that shows.
