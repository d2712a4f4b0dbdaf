# A `GET` through a filtered alias says 404, and then serves the document

**Found by** an outside tester, a model. A takedown got 500 and reached one replica. `GET`s then gave 200, 404 and 200. Case: `a-get-through-a-filtered-alias-says-404-and-then-serves-the-document`.

**Cause.** The filter is applied by a search after the read. A search without the id was taken to mean that the filter hid the document, though its replica may just have had another version.

**Fix.** A document is hidden only if a second search finds the very source that was read outside the filter. If neither finds it, the read starts again, and gets 429 after eight tries. Only the id's own shard must be covered. A hidden document costs one more search.

Starting again also answers `gets-through-a-filtered-alias-get-429-while-the-document-is-edited`. There, under 20 edits a second, 8 of 336 `GET`s got 429, since the read gave up at the first difference.

**Test.** `ChangingNamesTest.onlyTheVersionThatWasReadCanBeHiddenByAFilter`.
