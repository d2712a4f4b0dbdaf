# A delete through an alias is acknowledged, and the alias still shows the document

**Found by** a tester, a model. Case: `a-delete-through-an-alias-is-acknowledged-and-the-alias-still-shows-the-document`.

**How it showed.** After a rollover, a delete got 404 or 200, and a search through the same alias showed the earlier index's document.

**Cause.** A delete reaches the write index alone.

**Fix.** It first reads the id in the alias's other indices, through their filters, and gets a 400 that names the one which shows it (`SpanningAlias`). A bulk's deletes do the same.

**Test.** `MovedAliasesTest.noDeleteIsAcknowledgedWhileTheAliasShowsTheDocument`.

**Cost.** One read for each other index of the alias, whose shards must have a majority. An alias of one index pays nothing.
