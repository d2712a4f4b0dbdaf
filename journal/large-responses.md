# Large responses

## Writing one was outside the deadline

Sixteen daily histograms over two documents, dated 1850 and 2025, are a million buckets and some 80 MB.
They took 1.9 s and reported `"took": 54`.

| option | verdict |
| --- | --- |
| Write faster | One histogram of 63,919 buckets takes about 40 ms on a busy machine, even without the map and the sort that it used to need. Sixteen cannot fit, and an `_msearch` has 256 searches. |
| Estimate the cost, and refuse beforehand | The rate depends on the machine, its load and the date format. It would refuse what fits, and admit what does not. |
| Limit buckets for the whole search, as OpenSearch does | Refuses this case at once, and the same way every time. It does nothing for `_msearch` or long hits. Taken. |
| Look at the clock while writing, and answer 429 when it is due | Covers every cause, `pretty` and the wait for a thread too. The work done so far is wasted. Taken. |

Only responses over 256 KiB are timed: a smaller one takes no longer than its refusal. The first
version kept 6 ms for sending the refusal, which then reached a client on a busy machine after 249.7 and
250.3 ms. It now keeps 12.5 ms.

`took` is the last field, so that it can count the rest. Reserving digits at the front and patching
them would have kept OpenSearch's order, which no JSON reader needs.

## Buckets were chosen while writing

An `_msearch` of 256 searches, each showing 160 of 480,000 buckets, could still end in that 429. Every item kept all its counts until the last had ended,
and choosing among them all then had only the last item's time. The counts also stood in the response's expected size, a byte for each bucket, so it could be refused as too large.

Each item now chooses as it ends, in two passes with a heap of longs, and keeps only what it shows. That runs on the event loop. Sorting and printing the chosen buckets, which may be 65,535, stay with the writing.

## A steady reader was cut off

The server relied on Netty's `IdleStateHandler` with `observeOutput`, but that does not hold back the first idle
event, and the connection closed on the first. A response was one write, so any that took over 30 s was
cut. Responses now go out in slices of 64 KiB, and each finished slice resets the timer.

Slices alone do not show a very slow reader, since the kernel takes megabytes and asks for more
only when much of that has gone. So where epoll is there, the connection also asks the kernel when it last
sent data. A response of 31 MB now arrives whole when read at 300 KB/s, and when read at 20 KB/s for its first 75 s.

A slow reader holds its share of the budget for responses for as long as it reads. There is no least rate.
