# The console showed what was no longer so

**Found by** a model that used the console beside takedowns and swaps.

| it showed | cause | fix |
| --- | --- | --- |
| After Back, the snippet of a document that someone else had taken down, until the refresh answered | The list was kept, less the one hit that the reader had opened. | No hit outlives its view. Back waits for a search, and the rule for that one hit is gone. |
| "Not known" and "safe to try again", for a hit whose index a swap had deleted | A 404 did not count as a refusal. | It says that nothing was taken down, and the list is searched again. Sending it to the alias unasked might take down another document. |
| "Taken down or deleted", for a link whose index had been reindexed | Only a hit of the linked index counted. | If that index has left the alias, the page shows the one document with that id, or lists them. It says so, since an unrelated index may give the id to another document. |

**Lesser faults,** fixed later. A receipt's link outlives its index, and a look-up asks for the alias's indices anew. Each index of an alias has its own title, and only the orders and facets that all can answer are offered. A key of a filtered alias sees no takedowns. The menu keeps the focus, and warnings scroll. `/10000` is a connector, and a bad date's message has an example.

**Tests.** `ConsoleIndicesTest.noHitShowsOnReturnUntilTheSearchHasBeenAnsweredAgain` and `aPageAndALinkOutliveTheSwapThatDeletesTheirIndex`.
