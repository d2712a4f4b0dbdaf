# A saved console link opens and takes down an unrelated document

**Found by** the clients' tester, a model. Case: `a-saved-console-link-opens-and-takes-down-an-unrelated-document`.

**How it showed.** A link under an alias was saved, and the alias then gained an index with another document of that id. The link opened that one, with a button to take it down.

**Cause.** A link named its index only while the alias had several, and the page took the first hit of an address that named none.

**Fix.** Every link under an alias names its index. An address that names none, and fits several documents, lists them.

**Test.** `ConsoleIndicesTest.aLinkKeepsItsDocumentWhenItsAliasGainsAnotherOfThatId`.
