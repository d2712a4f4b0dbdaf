# Scrolls and points in time without snapshots

A scroll now [lists its matches](scroll-lists.md), which replaces the cures under "Clients that stop at the total". The rest still holds for points in time, and for scrolls with no list.

Every export tool opens a scroll, and so failed on its first request. OpenSearch's holds a snapshot on each shard. Here that would serve a document after
its takedown, keep its text from being erased, and tie the walk to three replicas. So a walk is `search_after`, with its state in the id.

The id holds the opening request as it came, and the last hit's `sort` as JSON. We first meant to put the parsed `Search` there, which the codec can write.
But a client can change an id, and data nodes trust a `Search`: a cursor of the wrong length would have thrown on every one. Parsing it again costs microseconds and checks everything.
It is not compressed, so that the server's budget for JSON trees, which goes by a body's length, still holds.

## A client that keeps its first id

OpenSearch's id seldom changes, and scripts rely on that. With no state such a client would get the second page for ever.

| option | why not |
| --- | --- |
| Keep the position at the coordinator, as OpenSearch does | It is lost with that node, and a lost answer skips a page in silence. |
| Let each coordinator refuse an id that it has served | Behind a balancer a client gets the page once from each, and may stop by its count before any error. |
| Commit each scroll at the controllers | A write to their log for a read, and no export while they are down. |
| **Spend the first id at all coordinators** | Chosen. One round of small messages for each scroll. Silence counts as consent, so a lost node costs the second page up to 1 s. |

Later ids are free, so that a lost answer can be asked for again. A first id whose answer was lost gets an error, and the scroll must begin again.

## The order

`_doc` is the order of ids. The order of a segment would be cheaper still, but differs between replicas and changes with each edit and merge.
The sorter already compared ranks and not ids, but still passed over every window of every segment. A sort by id is the order of a query whose scores all tie,
and that has a ranker which steps through ids from the cursor. So `ScoreCollector` now takes it.

Processor time for a page, in ms over all three nodes, on 2.1 million short documents. Each is one run on a busy machine, and the old code's two runs differed by up to 70%.

| matches | hits | sorter | ranker |
| --- | --- | --- | --- |
| All | 100 | 2.2 to 3.8 | 5.2 |
| All | 1,000 | 4.8 to 6.9 | 6.6 |
| A tenth | 100 | 3.3 to 4.3 | 4.2 |
| A tenth | 1,000 | 12 to 15 | 5.1 |
| One in 1,000 | 100 | 24 | 5.6 |

We expected the gain on `match_all`, and at this size there is none. It is on filters. The Python client's `scan` read all 2.1 million ids in 18 s.

Every leaf still sends a whole page of ids, since a sort has no floor. On a wide cluster slices are the cure: each is a run of shards, and asks only their copysets.

## Clients that stop at the total

Documents that are added ahead of a walk take up some of its first total. `elasticdump` stopped there, and said "dump complete" with 4,754 of 5,118.
We took it to count hits. Version 6.131 counts *pages*: it adds `--limit` for each, and stops at the total, unless that is 0 or absent.

| option | verdict |
| --- | --- |
| Leave out hits that were written after the scroll began | An edited document would be skipped, which is worse. |
| Leave out only those that were *created* since | Right for every client, but no version says when its id was created. It needs a place in the row. |
| Hold hits back, so that their count stays under the total | Short pages make a client that counts pages stop with even fewer. |
| A total of 0 and `gte`, for all | True, but a script that loops while it has fewer gets nothing, in silence. |
| No total, for all | Breaks every script that only prints it. |
| An error once the total is used up | It ends every scan of a growing collection: until it stops, a client that counts sends what any other does. |
| Report a failed shard on that page | Untrue, and clients that read on check that too. |
| **The page that reaches the total has all that is left** | Chosen. The id counts pages, which is right for clients that count hits too. It breaks `size` once, and ends at 10,000 hits. |
| **No total for `elasticdump`, by its `User-Agent`** | Chosen. A special case, but it has no bound, and a long dump of a busy collection passes 10,000. |

How many of 5,118 documents that were there throughout came out, on three nodes, while others were added with random ids, 20 at a time were edited, and up to 500 more were deleted. One run each:

| client | added meanwhile | before | after |
| --- | --- | --- | --- |
| `elasticdump` | 4,400 to 4,900 | 4,203 | 5,118 |
| `elasticdump` | 32,000 to 35,000 | 2,609 | 5,118 |
| The same under another name, so the larger page alone | 4,200 to 4,800 | 4,194 | 5,118 |
| The same | 41,000 | | 3,683 |
| The Python client's `scan` | 1,800, and 36,000 | 5,118 | 5,118 |

No run repeated a document. A larger page that is rejected is searched again at the usual size: `scan` read all of 150 MB that were added behind its last counted page.

What was left was [a bug](bugs/a-dump-that-stops-at-the-first-total-misses-documents.md).
`elasticdump --searchAfter` 6.125 fails on its first request, against OpenSearch 3.9 too.
