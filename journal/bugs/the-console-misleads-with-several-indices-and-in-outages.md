# The console misleads with several indices, and in outages

**Found by** an outside tester, a model, in Chromium, with no scripted case.

**How it shows.**

1. Hits, dialogs and notices name no index. After a switch, "x is taken down" stands beside another index's live x.
2. "Back to the hits" shows a hit that someone else has taken down, until the new answer comes.
3. With two of three nodes paused, failed searches are counted as partial, and the third node stays green.
4. With several indices, the map numbers shards otherwise than health does.
5. A retry for the facets once replaced a complete answer with a partial one.
6. A leading star is silently dropped, unless the word has a field.
7. The lookup of a receipt is lost when the index changes, asks for an index that it has no field for, and blames the server when shards are down.
8. "Pause for 10 s" loses the focus, "Loading…" stays under an error, a shared later page is empty while answers are partial, and a reload after 2,500 CJK characters shows raw JSON.

**Cause.** The page was written for one index, and redrew or asked again for more than had changed.

**Fix.**

1. All of them name the index. A key that knows only an alias sends its takedown there, so the page first checks that the alias still leads to that index.
2. The page of a document drops its hit if that is gone or has changed. A return from receipts drops all hits.
3. A new counter, `search_unanswered_total`, tells failures apart, and a replica without a majority has its own colour.
4. A shard has three numbers: in its index, in the cluster, and in an answer. The map gives the first two, and the warning turns the third into the first.
5. A retry asks only for the hits or facets that are incomplete.
6. This one was in `search_box`, and not in the console. `SearchBoxPropertiesTest` shows it.
7. The lookup stays in the address, and asks each index of an alias. The page had given up after 10 s, half a second before the cluster named the shards, and now waits for it.
8. The button has a key for the focus, an error clears "Loading…", an empty page leads back to the hits so far, and a long address goes in the fragment.

**Test.** `ConsoleIndicesTest`, in Chromium, with limited keys and under a proxy's path.
