# Takedowns and searches beside a bulk load

Runs up to `e0c97ec2`, as they were recorded. [The manual](../../docs/performance.md) has the latest figures.

The target is that beside any load 99.9% of takedowns and deletes are acknowledged within 250 ms, searches at a third of goodput stay 99.9% complete, and no item of the load fails.
**All three runs met it beside each load.** [overload.md](../../docs/operations/overload.md#bulk-loads) has the mechanisms.

| load | removals in time, % | their p99.9, ms | searches complete in time, % | their p99.9, ms | MB/s loaded |
| --- | --- | --- | --- | --- | --- |
| One `quillstone load` of opinions | 100, 100, 100 | 70, 68, 64 | 99.99, 100, 100 | 161, 86, 84 | 2.3, 2.9, 3.2 |
| Three senders of 43 MB bulks of opinions | 100, 100, 100 | 90, 76, 108 | 100, over 99.99, 100 | 112, 159, 98 | 4.7, 4.2, 4.9 |
| Three senders of 32 MB bulks of numbers | 100, 100, 100 | 128, 100, 101 | 100, 100, 99.98 | 163, 161, 208 | 2.2, 2.5, 2.2 |

Of 2.8 million searches, 109 were partial and 4 were refused. No item failed and no node died. The price is a slow load, which is paced to leave room for the searches.
At `b975c48`, with 1,500 searches a second, 4 to 21% of removals and 3 to 38% of searches were in time, and the numbers killed nodes in two runs of three.

## Method

```sh
perf/scripts/bulk-load OPINIONS.ndjson.gz --docs 10000 --loads none --seconds 7 --rate 20000,24000,28000,32000,36000,42000,48000
taskset -c 0-9 perf/scripts/bulk-load OPINIONS.ndjson.gz --docs 10000 --loads load,bulks,numbers --seconds 20 --rate 9400
```

Commit `1cf032d`. Three nodes with 2 GB heaps share six cores of a 32-core AMD EPYC virtual machine, which ran nothing else. Its cores waited for its host's 25 s in all, or 0.2% of the time.

The first command ran once, and found the goodput roughly. With no load the nodes met 28,000 of the script's searches a second for 7 s, and at 32,000 only 65% were good. Their cores were then full.
The clients were not the limit: they used at most 10 of their 26 cores, and sent at most 9 ms late. The searches beside the loads come at 9,400 a second, a third of 28,000.

The three runs of the second command ran side by side on separate cores and ports, each with four cores for its clients. Each is a new cluster, which gets 60 s of searches and then the three loads in turn.
A load goes on until its last bulk ends, so each lasted 27 to 44 s. The documents are 3,538 US Supreme Court opinions and orders from CourtListener, repeated under new ids. Removals come at 100 a second.
