# Keeping a part from passing for the whole

Every answer said which shards it covered, and stock clients read none of that. Three defaults therefore gave wrong answers to real programs:

- A coordinator that reached no shard answered 200 with no hits, which a front end shows as "no results".
- A walk by `search_after` ended at its first empty page, and went past the hits of a missing shard for good. Three nodes on three cores held
  11,300 real documents, of which 11,245 matched. Pages of 1,000 with snippets gave 0 hits in three walks of three, each a 200, with no other load.
- `hits.total` was about the size of the page, so a front end offered no second page.

Figures are from single runs on that cluster.

## Which partial answers are refused

`SearchPolicy.Partials` has the one rule. A request that itself allows partial results gets them all. The cluster's setting cannot do that, since `true` was already its default.

The first page of a walk looks like any sorted search, so it cannot be refused without refusing those too.

| option | outcome |
| --- | --- |
| Refuse every partial sorted search | No. "Newest first" would fail whenever one shard of a thousand is late. |
| Remember partial pages at the coordinator | No. The next page may go to another. |
| Carry the missing shards in the cursor, and fetch their hits later | No. They would come out of order. |
| **Mark each hit's `sort`, and refuse a `search_after` with the mark** | Chosen. It shares the added value of [paging by score](paging-by-score.md). It is a 400, since sending it again cannot help. |

We first overlooked that a partial page may have no hit to mark, as when the text round is late for every shard that had hits. That page ends a walk.
It is refused if the sort ends with `_id`. Ties go by id anyway, so only a client that means to page names it.

A client that builds `search_after` from values of its own loses the mark, as it loses the statistics.

## 503 or 429

Stock clients send a 503 again at once, up to three times. So it must not be the answer to overload. The floods were of pages of 100 hits with snippets, for 4 or 5 s each.

| sign of overload | answers of no shard, from 8 connections | from 32 | after a cut |
| --- | --- | --- | --- |
| The coordinator is refusing searches, or its own loop is late | 15, all 503 | 20 were 503, and 20 were 429 | 503 |
| That, or the admission window's fading memory of a queue | 3, all 429 | none | 429 for nine searches, 2 s after a flood |
| That, or a queue of 25 ms seen in the last 250 ms | 4, all 429 | 43, all 429 | 503 |

The first guess was wrong because a few costly searches fill the processors long before any is refused. The second was wrong because that memory fades by searches, not by time.
The third missed floods of very costly phrases, which wait in the data nodes' backlog and show no queue: 16 connections got 45 503s among 901 429s.
So the rule is now **a queue, or a data node's refusal of a costly search, in the last second**. The same flood then got no 503.

Our own client sent every 503 elsewhere. A search too costly for its deadline would then have run three times, and been answered after 600 ms.
It now keeps a 503 that took the shards' whole time. A coordinator that was cut off refused after 140 ms, and such a search still moves on.

## Time for a large page

With time to spare a page of 1,000 hits with snippets took 130 to 650 ms, and 70 to 460 ms beside three bulk loads. So refusing partial pages alone would have turned every such walk into an error.

A longer default for cursors alone would miss the first page, and would keep a reader's second page of 20 waiting for a dead shard. So the time goes by `size`:
10 ms for each hit past 100. A page of 1,000 has 9.25 s, which is within the 10 s after which the Python client gives up.
Three walks of three then gave all 11,245 hits, while 4,200 documents a second were loaded.

## The total

It is counted to 10,000, as in OpenSearch. Counting stops a shard from skipping until it has that many, so whatever stands for the main job must turn it off.
The driver did already. The warm-up and `perf/scripts/bulk-load` did not, and neither did the checker, which would have stopped checking the code that skips. It now sends `track_total_hits: 0`.
