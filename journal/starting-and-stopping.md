# When a node starts to search, and how it stops

## Starting

A restarted node has its Lucene files at once, and its derived index only some seconds later. Over 500
small shards a search took 16,000 µs through Lucene and 134 µs through the derived index.

| option | outcome |
| --- | --- |
| Search through Lucene meanwhile | The first behaviour. It is right, but the node takes its share of queries at a hundred times the cost. It was not timed under load. |
| Take writes, and ignore queries until the rebuild ends | Chosen. Coordinators already route around a silent node. If it holds the last live replica, that shard is missing until then. |
| Store the derived index | [Added later](saved-rows.md), in part. It shortens the wait. |

With the second, a node of 250,000 documents under load searched again after 12.6 s, against an aim of
10 (`91bed8c`). Its log showed 3.6 s before the replay began, most of it warm-up, and the rebuild had two
of the four cores. `529e9b9` warms up beside the replay and rebuilds on up to four threads. It took 9.1 s,
but with no load, because the driver failed to start. The two figures cannot be compared, and the gain is
unproved.

## Stopping

The first shutdown closed every connection as soon as no request was running. The guess that this was
clean was wrong: on a busy machine `RollingRestartTest` sent a write just as its idle connection closed,
and its outcome was unknown. Idle connections now outlive the listener by a second, and a request on one
gets a 503, which a client may safely send elsewhere. That only moved the window. So an idle connection is now sent
the 503 unasked, with `Connection: close`, and the node reads on for 250 ms. A request that crosses it
takes it for its answer. We did not send it at once, in place of the first second: a client that
discards bytes on an idle connection is better served by a 503 to a real request.

## Green before the leaf listens

`FaultsTest` once restarted a whole copyset on a busy machine, saw green, and at once got an answer without those shards, after 18 ms. Only replicas that have long been silent are not waited for.
A data node starts its replicas while it warms up, and listens for searches afterwards, so green could come first. The nodes' logs were gone, so that cause is inferred from the code.
A node now reports itself as a problem until it listens. An idle coordinator probes every 100 ms, so it can still be that far behind the health.
