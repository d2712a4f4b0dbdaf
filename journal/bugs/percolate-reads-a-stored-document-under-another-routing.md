# `percolate` read a stored document under another routing

**Fixed. Found by** a tester, a model. The case is `percolate-reads-a-stored-document-under-another-routing`.

**How it showed.** Percolating a document of routing north with routing south gave its alert and its text. `more_like_this` used its words.

**Cause.** Both clauses read `routing` and dropped it.

**Fix.** They compare it with the hit's, as a `GET` does, and take a mismatch for an absent document.

**Test.** `PercolationTest.aStoredDocumentOfAnotherRoutingIsAbsent`.

**Cost.** None.
