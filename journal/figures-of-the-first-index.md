# Long runs and backups with the first index

The manual gave these figures until that index was replaced.

## Long runs and large corpora

These two were measured with the index of `b975c48`, which *folded* each shard's writes into Lucene segments and kept derived postings in memory. They have not been repeated.
The clusters have six nodes, each an AMD EPYC virtual machine of its own with a 4 GB heap, and a driver on a seventh. They hold 1,000 shards of 3 replicas, and take the *unique* mix. Each figure is from one run.

### Thirty minutes of writes

Commit 7bd9406, on nodes of 4 cores, from 1 million documents. The rate is a fixed one and not the cluster's goodput, which was not searched for.
It has twice the standard share of writes: 6,000 queries and 3,000 writes a second.

```sh
quillstone bench load --url $COORDINATORS --ledger ledger --docs 1000000
quillstone bench run --url $COORDINATORS --ledger ledger --rate 6000 --writes 50 --duration 30m --series
```

Of 10.8 million queries, **99.981%** were complete, right and in time, with a p99 of 57 ms. The 5.4 million writes had a p99 of 93 ms.
No answer was stale, and 60 audits against exhaustive search agreed.

| minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
| --- | --- | --- | --- | --- | --- | --- |
| missed, of 1.8 million | 136 | 990 | 7 | 549 | 0 | 268 |
| seconds with a miss | 4 | 10 | 1 | 1 | 0 | 3 |
| median, ms | 13.8 | 13.7 | 13.9 | 14.2 | 14.1 | 14.1 |

Nine misses in ten were refusals. The driver itself was over 35 ms late with one request in a thousand, which counts against the cluster.
The longest pauses for collection were 142 to 224 ms on each node. That commit still let the heap shrink. In a run of two minutes since, on 8 cores, the longest was 29 ms.

Each node made 51 to 55 folds, the load included. It ended with at most 68 threads, 104 open files, 4,304 memory maps and 2.9 GB of index.

### One million documents and ten million

Commit 04784d5, on nodes of 8 cores, at 5,000 queries and 1,200 writes a second. Every answer was complete and in time at both sizes.

```sh
quillstone bench run --url $COORDINATORS --ledger ledger --rate 5000,5000 --warm-up 90s --duration 45s
```

| | 1 million | 10 million | ratio |
| --- | --- | --- | --- |
| processor time for a query on the search threads of all nodes, ms | 0.46 | 1.35 | 2.9 |
| the same on all threads, with the writes, ms | 1.9 | 2.6 | 1.3 |
| median and p99, ms | 10.1, 23 | 11.5, 30 | |
| bulk load, documents a second | 29,800 | 35,300 | |
| index files for each copy of a document, kB | 2.5 | 1.8 | |
| derived postings for each copy of a document, kB of memory | 2.3 | 1.9 | |

Processor time is from the operating system's counts for each thread, in windows of 20 s. The smaller load takes half a minute, much of it with cold code.
Neither load kept the nodes' cores busy. The last two rows are from one node, under the writes or just after.

## Backup and restore

Recorded at `ae8db83`.

1 million standard documents in 1,000 shards, on 6 nodes that shared a very busy 32-core machine (load
60 to 95). One run each, timed from the shell.

| command | took |
| --- | --- |
| `backup`, beside 1,000 queries and 240 writes a second for half of that time | 65 s |
| `backup --parallel 4` on an idle cluster, giving 665 MB | 14 s |
| `restore`, with 13,875 takedowns | 87 s |
| `takedown --file` with 10,000 ids | 2.6 s |
| `receipts`, 11,088 of them | 4.0 s |
