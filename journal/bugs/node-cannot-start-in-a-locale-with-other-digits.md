# A node could not start in a locale with other digits

Case: `node-cannot-start-in-a-locale-with-other-digits`.

**Found by** the tester of the libraries' assumptions, a model.

**How it showed.** Under `ar_EG` or `fa_IR` every data node ended at its start, saying that `[١٩٧٤-01-01] is not a date`.

**Cause.** `String.formatted` uses the default locale's digits, and the warm-up parses what it formats. Its failure then ended the node.

**Fix.** The `quillstone` command sets the root locale before anything else, which covers nodes, commands, headers and messages. The Java client runs in its user's process, and formats no number that way. A failed warm-up is now only logged.

**Cost.** Commands write numbers in one way, whatever the locale.

**Test.** `OddDocumentsTest` starts its first cluster in Arabic.
