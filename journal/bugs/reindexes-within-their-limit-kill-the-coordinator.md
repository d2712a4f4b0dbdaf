# Reindexes within their limit kill the coordinator

**Found by** an outside tester, a model (case `reindexes-within-their-limit-kill-the-coordinator`). 32 reindexes of documents of 900 KB exhausted a heap of 512 MB in 10 s.

**Cause.** Each of 256 threads held a page that nothing counted. So did reads by id once they had returned, batches of ids, and previews, which had no limit at all.

**Fix.** Each takes its turn in a `PageRoom`. A throttled job holds nothing while it waits. Each kind of job has its own room for ids, so that none delays a takedown. Reserving the worst case was rejected: a read by id may bring the whole share of reads, so nothing would overlap. The cost is that one read of sources runs at a time on a node, so a job whose shard is away can hold up the others until it gives up after 20 s.

**Test.** `PageRoomTest`.
