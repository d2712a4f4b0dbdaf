# `search --json` changed a document's numbers

Case: `search-json-changes-the-numbers-in-a-document`. Found by the clients tester, a model.

**How it showed.** 123456789012345678.91 was printed rounded, and 1e400 as text.

**Cause.** The answer was parsed into doubles and printed again.

**Fix.** The command asks the server for `pretty`, and prints those bytes.

**Cost.** Nothing.

**Test.** `CommandLineTest.searchPrintsTheNumbersOfADocumentAsTheyAre`.
