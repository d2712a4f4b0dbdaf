# The console misleads with several indices, and in outages

**Open. Found by** an outside tester, a model, in Chromium, with no scripted case. No fix has been tried.

**How it shows.**

1. Hits, dialogs and notices name no index. After a switch, "x is taken down" stands beside another index's live x.
2. "Back to the hits" shows a hit that someone else has taken down, until the new answer comes.
3. With two of three nodes paused, failed searches are counted as partial, and the third node stays green.
4. With several indices, the map numbers shards otherwise than health does.
5. A retry for the facets once replaced a complete answer with a partial one.
6. A leading star is silently dropped, unless the word has a field.
7. The lookup of a receipt is lost when the index changes, asks for an index that it has no field for, and blames the server when shards are down.
8. "Pause for 10 s" loses the focus, "Loading…" stays under an error, a shared later page is empty while answers are partial, and a reload after 2,500 CJK characters shows raw JSON.

**Cause, as read.** The second is in `refresh` of search-view.js. The others have not been traced.

**Test.** None yet.
