# Answers waited behind a flood, and their margin was shorter than a collection

**Found by** developers, models, in benchmarks: answers came late in overload and just after a restart. The fixer of the deadline, a model, traced them.

**How it was traced.** A plain open-loop client on a core of its own timed each search from its last byte to the kernel's stamp on the answer's last. Each late answer was held against the coordinator's log of pauses, and against a probe for stalls on the coordinator's cores.
[The record](../runs/overload.md#late-answers) has the clusters, and the counts after the fixes.

| how it showed at `059159c9` | cause | fix | test |
| --- | --- | --- | --- |
| As a flood began, answers with hits took up to 298 ms and more, with no pause near. After two restarts of three, 32 and 69 took up to 279 ms. | The HTTP thread accepted and read all that waited before it sent a ready answer or ran a timer. | It serves 32 sockets at a time, and another thread accepts. | `SocketThreadsTest`, two tests |
| Ordinary collections took up to 41 ms, and the margin was 25 ms. No late answer was traced to one. | The margin for stalls forgets a collection after 10 s. | The margin is 50 ms. | `SearchApiTest.theMarginOutlastsACollectionWhereTheTimeoutAllows` |
| A coordinator's first collection took 75 to 87 ms in four starts, after it had said that it was ready. | It copies all that the start has built. | The warm-up ends with it. | `StartingCoordinatorTest.itHasHadItsFirstAndLongestCollectionBeforeItTakesRequests` |
| Just restarted, a node of one core sent 286 and 464 of 4,000 responses late, up to 548 ms. | A refusal cost it about 300 µs. The warm-up had never refused a search unread, and opened few connections. | The warm-up rehearses a flood. | `WarmUpTest` |

**What failed.** The thread that accepts costs a cold core up to a tenth of its time. Until the warm-up covered it, such a node was later than before: up to 2,705 of 4,000, and 828 ms.

**Cost.** Shards get 200 ms of the default 250 in place of 225, and 160 in place of 169 after a long stall. The warm-up has less time for searches. Each listener has one more thread. Goodput was not measured.

**Tests that were changed.** Two in `SearchApiTest` stated the shards' old share, and state the new one.

**What is left** is in [a file of its own](a-flood-makes-a-coordinators-refusals-late.md).
