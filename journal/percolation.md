# Percolation

**Problem.** Archives tell readers when a new document matches a search that they saved. The target was one document against 100,000 saved searches in under 50 ms, with no change to ranking or the store.

| where the searches' terms are worked out | against it |
| --- | --- |
| In a table that each coordinator keeps | To be fresh it must ask what has changed, and it holds text that may have been taken down. |
| By the coordinator at the put, in a hidden part of the source | Updates, reindexes, backups and swaps would all meet a source that the client did not write. |
| **Chosen:** by each replica, as the terms of a keyword | The data node needs the API's parser, which it finds as the service `QueryIndexer`. |

**How.** `RequiredTerms` reduces a query to three groups of words and one of neighbouring pairs, of each of which a match must have one. The document's own keys then make an ordinary search for the candidates. The coordinator runs each on a write buffer that holds only the document, with the shards' own matchers, so every query form means the same here as in a search. The search proper names the matches by id, and a last round asks by the digests of their JSON whether any has been edited since. So takedowns, filters, sorts, pages and coverage need no code of their own.

**A mapping can change how a query is read.** Each search is indexed with a digest of the analyzers and default fields, and is always a candidate under another. The first design counted any added field as a change, so one new field of a reader's settings would have made all 100,000 candidates. A new field matters only if the document has a value in it, and only to a search of a pattern or of all fields.

**Wrong guesses.** That a clause which matches nothing could be taken to need nothing: a lenient search of all fields has one for each date and number, so every such search was a candidate. And a range with `now` that is empty at the put would have dropped out of its query, so dates are read as opaque there.

**Figures.** 100,000 query strings of two or three words, phrases, case names and prefixes from real text, over two fields under a court site's analyzers. Three nodes of 900 MB and the client had four cores of a busy machine. In five rounds of 60 opinions, the median took 20 to 37 ms, and the 90th percentile 97 to 252. So **long opinions miss the target.** They match up to 5,454 searches, each of which is parsed and run. In an earlier profile of a node, a quarter of the samples were parsing and a quarter the shards' look-up of keys. A seventh went on prefixes, since a buffer made for loading has no index of them, so the ordinary one is now used.

**Left out.** A match scores 1, and not as its search would. No parsed search is cached, since that would outlive a takedown. OpenSearch's percolator is not on Maven Central, so the answers were compared only with searches of an index of the same documents (`PercolationTest`).

**What a tester found.** With edits under way and partial answers allowed, 35 of 1,593 answers lacked an alert and said that they were whole: the last round was skipped for any such request, and now only for an answer that is partial. A search that was edited into one that had also matched kept its old slots. One document's words pushed another's out of a prefix's 50, so a pattern that is cut is now resolved for each document. A document's slot served as its id. And `{"match_all": {}}` has no value, so a dynamic template did not map it.

**What a second tester found.** A hit showed another version's slots if an edit kept its external `_version` (26 of 2,128 alerts), or was undone before the last round (31 of 455). And the search proper named the digests too, so an edit that was undone could cost the alert itself.
Now it names only ids, and each hit comes with its `_seq_no`. One that was written since it was tried passes only if the last round finds that very write with the tried query. To start again after any write would be simpler, but a site that notes each alert in its saved search would starve its own searches.

**A match that is off the page** was checked only in the last round. If it was edited and edited back within one search, totals and aggregations took it for a match, with its other fields as they were in between. That is outside the promises: a search may show an overlapping write, but that write did not match (`aSearchThatIsOffThePageCountsOnlyAsItWasWhenItMatched`).

| fix | against it |
| --- | --- |
| The search proper names the digests too. | It loses alerts, as above. |
| The last round fetches every match's `_seq_no`, and any write starts the search again. | It starves the same sites. |
| **Chosen:** the search proper also counts the matches that have no digest which matched, in a hidden facet, and starts again if there is one (`EditWatch`). | It looks up the ids and digests once more. That cost is not measured. A bare `percolate`, with no filter or aggregation, needs no such count. |

The facet sees only what the query finds. So under `must_not`, a search that is edited and edited back is left out, as both of its other versions are.
