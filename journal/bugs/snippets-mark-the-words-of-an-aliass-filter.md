# Snippets marked the words of an alias's filter

**Found by** the answers' tester, a model. Its case is `snippets-mark-the-words-of-an-aliass-filter`.

**How it showed.** Through an alias with `kind: news`, a search for "harbour" had "news" marked, which could push the searched word out of the snippet.

**Cause.** The filter is merged into the query, and the shards mark the query's words.

**Fix.** `Fetch.marked` carries the client's own query, for hits and inner hits. A `highlight_query` on each field would have needed no new format, but copies the query for every field. Negating the filter twice would have hidden it too, but a selective filter could then not lead the search.

**Cost.** A search with snippets through a filter sends its query twice. An older data node skips the addition, and marks as before.

**Test.** `SameHitsTest.aFilterThatHidesNothingChangesNoHit`.
