# Which thread serves a request, and what bounds its memory

A search must cost tens of microseconds and keep a 250 ms deadline, on event loops that also take 100 MB bulks.

## Where bodies are parsed

`ServerBenchmark` sends searches one at a time while another connection to the same event loop sends 20 MB bulks.
Three rounds each, on a 32-core machine with a load average above 40, so the tails are noisy.

| | search p50, ms | p99.9, ms | bulk MB/s |
| --- | --- | --- | --- |
| everything on the event loop (1,000 searches a round) | 0.66, 0.18, 0.12 | 459, 112, 98 | 115 |
| bodies over 16 KiB on workers (5,000 a round) | 0.07, 0.04, 0.05 | 21, 9, 4 | 119 |
| the same, an earlier run | 0.07, 0.05, 0.05 | 11, 3, 0.8 | 177 |

The split won. The first row is `Upload.isLarge` returning false. Sending every request to a worker was not built: it would add two
thread hand-overs to a request that needs about 30 µs in all. Reads and writes have separate workers, so that a large search never queues behind bulks.

Netty's `HttpObjectAggregator` and `HttpContentDecompressor` are not used, since both work on the event loop and know of no budget shared between connections.
A body grows in blocks, and is joined and inflated by the worker.

## Requests are trees, documents and responses are streams

A search's body is a few hundred bytes, and a tree lets `Options` refuse any key that no code asked for. So an option cannot be
ignored by accident, with no list to keep. The whole path, Lucene's rewrite and the socket included, measured 26 to 40 µs of CPU and 32 KB of
garbage a search, which is under one core at 25,000 a second (calculated). A streaming query parser could save only part of that, and was not built.
The price is a 2 MiB limit on such bodies.

## Budgets

Large request bodies draw on a budget as their bytes arrive, and not by `Content-Length`, so that a header alone reserves nothing.
Small ones draw on none: a flood of bulks must not turn a takedown away. With four 90 MB bulks at once on a 2 GB heap, one was taken and three got 429 within 0.5 s.
The answer to a write is never refused for its size, because a 429 promises that nothing was written.

Two first guesses were wrong. A histogram's empty buckets were built before the response budget was asked, so one `_msearch` could have filled the heap;
they are now counted first. And a flat 2 s for every write gave a 30 MB document a 504, so the default timeout grows with the body.

## The deadline's margin

The shards get nine tenths of the timeout. Writing the response needs microseconds; the 25 ms are for threads that wake late on a busy machine.
The figure is a judgement, not a measured optimum. Halfway through the margin the event loop answers by itself, covering nothing, in case the coordinator's loop is behind.

## Details of the behaviour

Writes and responses pass their shares of the heap if every kind of request fills its room at once. Large queries may hold a further sixteenth on a coordinator, and another on a data node. A built analyzer stays with its mapping, and unused ones share a 64th of the heap. The `PageRoom`s together have a third of the size of the writes' share, and a batch counts in that share too while it is written.

Parsing leaves a socket's thread for a search of over two indices, the rest of an `_msearch` after 2 ms, or a long analyzer that is not built yet. Past its deadline such a search gets a 429, as does a whole `_msearch` past its longest.
