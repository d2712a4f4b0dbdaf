# A receipt gives a time of erasure at which a member still served the text

**Open. Found by** a tester, a model. The case has this file's name.

**How it shows.** A receipt is closed, and an index that still has the document then joins the lineage. If that index is deleted before its own erasure, the signed receipt shows the first time again, for good. The text is gone by then.

**Cause.** Only `ReceiptAmender` writes the later time, when the newcomer's replicas report the id as clean. A deleted member never does, and after its purge it no longer counts.

**Test.** `ErasureAmongIndicesTest.aMemberThatJoinsWithTheTextAndIsDeletedMovesTheTimeOn` is expected to fail. No fix has been tried yet.
