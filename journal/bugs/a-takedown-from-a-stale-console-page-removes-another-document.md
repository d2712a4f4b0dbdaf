# A takedown from a stale console page removes another document

**Found by** the clients' tester, a model. Case: `a-takedown-from-a-stale-console-page-removes-another-document`.

**How it showed.** An index was deleted, created and filled again while its hits were on a page. The dialog named the old document, and took down the new one of that id.

**Cause.** The page checked at most that an alias still led to the hit's index, and never the document.

**Fix.** The dialog reads the document first. If its `_seq_no` is not the hit's, it shows the present title and asks again. A document that cannot be read within 3 s is taken down all the same, since a removal must not wait.

**Cost.** One read before each takedown from the console. A takedown takes no condition, so a put between that read and the takedown is still removed.

**Test.** `ConsoleIndicesTest.aTakedownAsksAgainIfItsIdHasBecomeAnotherDocuments`.
