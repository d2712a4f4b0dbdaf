# Every promise, checked under faults

A tester, a model that wrote none of the product, listed what the requirements and the manual promise. It recorded what clients sent and got back while nodes failed, and held each record against that list.
All runs shared six cores of a busy machine, once each. They show safety and progress, and nothing of speed.

## The promises

Names in capitals are [the checker's](../docs/internals/checker.md). *New* marks what no record of clients' requests had held before.

| promise | checked by |
| --- | --- |
| An acknowledged write survives any minority, and old or empty disks. `GET` is linearizable. | `LINEARIZABLE_GET` |
| A later query shows no deleted or older version, and finds the new one. | `FRESH_SEARCH`, `FINDS_NEW_VERSION`, `EXACT_HITS`, `COUNTS_AND_FACETS`, `SNIPPETS` |
| An answer lists its shards, and is never falsely complete. | `HONEST_COVERAGE` |
| A shard without a majority refuses writes, and queries go on. The cluster heals by itself. | `NO_MAJORITY_REFUSES`, `OTHERS_ANSWER`, `PROGRESS` |
| A refusal writes nothing. A 500 or an abandoned write overrides no later one. | `REFUSED_NEVER_WRITTEN`, `REFUSAL_HAS_A_CAUSE`, `TIMED_OUT_NEVER_OVERRIDES`, `ABANDONED_NEVER_BEGINS` |
| Updates, conditional writes and external versions are linearizable. | `LINEARIZABLE_UPDATES`, `EXTERNAL_VERSIONS`, `BULK_ORDER` |
| A takedown is for ever, in its lineage and nowhere else. | `TAKEDOWN_FOR_EVER`, and the two checks of `--lineages` |
| Each has a receipt, its text is erased, and no log holds text. | `RECEIPTS`, `ERASURE`, `NO_TEXT_IN_LOGS` |
| A receipt is signed, by one key for the cluster's life. | New: `SIGNED_RECEIPTS` |
| A swap after a reindex, or back again, loses no write. Deletes and takedowns by query hold, and an update by query undoes nothing. | New: `SWAPS_LOSE_NOTHING` |
| A filtered alias hides documents from searches and `GET`. | New: `FILTERED_ALIASES` |
| An export shows each document once, and none after its delete. | New: `EXPORTS` |
| A backup has every earlier write, and a restore applies later takedowns. | The fault `backup_and_restore`. New: [a chain of increments](#keys-embargoes-and-incremental-backups). |
| A revoked key stays revoked, and a limited key reaches only its alias. | New: [a secured cluster](#keys-embargoes-and-incremental-backups) |
| A rolling upgrade changes no answer. | New: the checker, with a `--launcher` that restarts nodes on a copy of the build whose feature version is one higher. No real later build exists. |
| What the releases stored opens whole. | [Fresh data of each](#data-of-the-releases) |

**Not checked here:** the 250 ms deadline, complete answers throughout a rolling restart, scores, full disks, real power loss, wrong clocks, overrides outside the simulation, slices, and the renewal of certificates.
`NO_REQUEST_HANGS` watches only the main load, and not races or calls about other indices. `--seed` does not change those of races or of `--lineages`.

## What was found

| | finding | found by | state |
| --- | --- | --- | --- |
| 1 | A coordinator that got no answer from the controllers in 150 ms said 404 of an index that existed. To a delete, that reads as an acknowledgement. A pattern gave a complete, empty answer. | Seed 42 | Fixed in `a3c09692` |
| 2 | A scroll or point in time through an alias stayed on the old index after a swap, and showed deleted and redacted documents. | `EXPORTS`, in its first run | Fixed in `a3c09692` |
| 3 | A coordinator that was cut from the controllers alone searched by an old alias or filter for as long as the cut lasted, and showed deleted and embargoed documents. | A script, after a sentence of the manual that contradicted the promises | Fixed in `b209006a` |
| 4 | [Deleting an index while a node is away holds up every receipt.](bugs/deleting-an-index-while-a-node-is-away-holds-up-every-receipt.md) | Seed 105 | Fixed in `2c5ce774` |
| 5 | Such a coordinator said that a deleted index already exists. | Seed 109 | Fixed in `783aeed5` |
| 6 | A write with an external version can get 500 with one node down, while indices are created and deleted every few milliseconds. | [The simulation](#the-simulation) | [Fixed](bugs/a-versioned-write-gets-500-when-views-interrupt-it.md) |
| 7 | After `override accept-loss`, a replica can stay at "recovered, and waiting to record it". The other two serve. | [The simulation](#the-simulation) | [Fixed](bugs/a-replica-stays-stuck-after-accept-loss.md) |
| 8 | [On full cores, erasure stays overdue](#erasure-that-stays-overdue) and health yellow. | Seeds 42, 106 and 120 | Open |

No check of the main index's reads and writes failed in any run. Every wrong answer came from the layer that turns names into indices.

## Runs of the checker

Heaps were 512 MB, and rates 40 to 300 searches a second. Every run had races of conditional writes. *Answers* counts those of the main index.

| commit | seed | nodes, and options | faults | answers | violations |
| --- | --- | --- | --- | --- | --- |
| `e0c97ec2` | 42 | 4, lineages | Short pauses, one-way cuts | 26,369 | 9, finding 1 |
| `e0c97ec2` | 42 | The same, starved | The same | 23,746 | 0 |
| `e0c97ec2` | 101 | 4, reindex | Pauses, cuts, a kill | 21,819 | 1, finding 2 |
| `e0c97ec2` | 102 | 5, relays | The usual order for nine minutes: stale replicas, kills, old and empty disks | 203,552 | 0 |
| `e0c97ec2` | 103 | 6, lineages, reindex | Cuts, pauses, stalls, late requests | 25,735 | 14, findings 1 and 2 |
| `e0c97ec2` | 104 | 4, small memory | Failed reads, damaged and old segments, an empty disk, overload, a rolling restart | 246,215 | 0 |
| `e0c97ec2` | 105 | 4, lineages, reindex | All four disk errors, old and empty disks, kills, a lost node | 41,151 | 153 of `EXPORTS` as in finding 2, and finding 4 |
| `e0c97ec2` | 106 | 4, relays, starved | Short pauses, one-way cuts | 47,123 | 0 |
| `335086bb` | 107 | 5, relays, lineages, reindex | A drain, a new node, a restore, kills, an empty disk, a cut log | 59,241 | 0 |
| `335086bb` | 108 | 4, relays | A lost node, a cold start, another cluster's node, a bulk load | 43,267 | 0 |
| `335086bb` | 109 | 6, lineages, reindex | A cut from the controllers | 9,767 | 4, finding 5 |
| `caacc512` | 111 | 4, reindex, two builds side by side | A rolling restart, cuts, pauses, a killed rack | 73,027 | 0 |
| `caacc512` | 112 | 6, relays, reindex | Cuts, also from the controllers; pauses; a stalled leader | 86,535 | 0 |
| `75cb3ea0` | 120 | 3, reindex, on two cores | A whole rolling upgrade, after which the feature version rose | 21,436 | 1 of `PROGRESS`, finding 8 |
| `75cb3ea0` | 42 | 4, lineages | Short pauses, one-way cuts | 36,743 | 0 |
| `3dc7b4ee` | 121 | 4, lineages, reindex | Cuts, all four disk errors, old and empty disks, kills | 80,129 | 0 |
| `3dc7b4ee` | 122 | 4, relays, small memory | Stale replicas, an empty disk, damaged and old segments, failed reads, a lost node | 87,737 | 0 |

Seed 120 shared its two cores with a second cluster for its last minutes. It gave no wrong answer, but ended before its last reading of every id, and was not repeated.

*Small memory* is a budget of 26 MB a node, set by `-Dquillstone.nodesOnMachine=1300`. The checker's own documents took only 8 MB of it, so a second client loaded 16 million words more and kept searching them, and the pool stayed full. Pinned memory twice showed as 46 to 47 MB, well over so small a budget. We did not look for the cause.

The new checks can fail. With `catch_up=false` on each swap, a run of 20 s gave 17 violations of `SWAPS_LOSE_NOTHING`, 4 of `FILTERED_ALIASES` and 248 of `EXPORTS`. `SIGNED_RECEIPTS` has met no broken build.
The fault `cut_from_controllers` was added for finding 3, but its one run on a build with that bug (seed 109) did not catch it. Only 101 searches through the alias were judged in it.

### The 350 requests that hung

[An earlier run](checking-lineages.md) of seed 42 had them. In its history, all 478 requests that took 30 s or more were on all four coordinators alike, and none ended without a reply, although they took up to 52 s and the checker gives a socket 30 s. Their searches had a `took` of 184 ms at the median, and 2.2 s at most.
So the checker's own threads did not run. We repeated the seed on two cores beside two busy threads, with a probe on other cores. Nothing hung, and the slowest of the probe's 938 searches took 1.9 s. The check is unchanged.

### Erasure that stays overdue

One old run with relays had this for 120 s. Relays are not the cause: on two full cores it lasted 110 s without them (seed 42), and 127 s with them (seed 106).
In the second, each node's threads that flush, merge and commit had run for 0.8 to 1.4 s, and had waited for a core for 175 to 216 s in all, since they have the lowest priority. The warning ended 5 s after the nodes were given more cores.

## Keys, embargoes and incremental backups

A script, which is not kept, ran four secured nodes of `e0c97ec2` under reads and writes. In turn a node was cut from the leader, cut off, paused, killed and emptied.
During each fault the script narrowed an alias's filter, revoked a key and took a backup on the last. The last three nodes came back with their old list of keys.

| | answers | wrong |
| --- | --- | --- |
| Searches and `GET`s through the alias | 10,341 | 0 |
| The limited key on another index | 5,184, all 403 | 0 |
| A revoked key, from 6 s after | 4,821, all 401 | 0 |
| Ids of the chain of five, restored into the running cluster | 600 | 0 |

Other requests got 503, 429 or no reply.

## Data of the releases

Each release wrote 12,000 ids on three nodes, with puts, deletes, takedowns and external versions. It took a backup, went on writing, and exported its receipts.
`e0c97ec2` opened the folders, and restored the backup to another number of shards. We compared every source by `_mget` and by a scroll, every external version, every receipt, and the counts of 105 words and phrases. Some 4,100 replayed puts had to get their 409 or 410.

| release | ended by | opened: documents, receipts | restored: documents, receipts | differences |
| --- | --- | --- | --- | --- |
| `b975c48` | `kill -9` during writes | 9,235, 969 | 9,778, 783 | 0 |
| `f9b1651` | A stop | 9,615, 758 | 9,823, 758 | 0 |
| `6880e6d3` | `kill -9` during writes | 9,209, 935 | 9,798, 770 | 0 |

`75cb3ea0` gave the same results on the same files.

## The simulation

Seeds begin at 5,000,000.

| commit | scale | seeds | failed |
| --- | --- | --- | --- |
| `e0c97ec2` | small | 100,000 | 0 |
| `e0c97ec2` | conditions | 20,000 | 0 |
| `e0c97ec2` | collections | 13,786, when it was ended after 44 minutes | 5 |
| `caacc512` | erasure | 10,000 | 0 |
| `caacc512` | restore | 10,000 | 0 |
| `caacc512` | override | 20,000 | 2 |
| `caacc512` | wide | 300 | 0 |

The five of collections are of `SERVICE_WITH_ONE_NODE_DOWN`: a write got an honest 500, and nothing was wrong or lost.

- In 5001671, 5004314, 5008391 and 5011082 it had an external version. In the two traces that we followed, its group changed view every few milliseconds, as other indices came and went and one node kept failing. Each view made the write claim its id again, until it ran out of doubts or of time. This is finding 6.
- In 5004605, one-way cuts had severed the controllers' leader in both directions. The model of Raft deposes only a leader that is stopped or *isolated*, so nobody could record a mark. That was a fault of the model, [since mended](loosened-tests.md).

The two of overrides, 5009387 and 5009467, are of `PROGRESS_AFTER_HEALING`, and are finding 7. In each, a replica that an override had left out reported `Predates`, and then never sent `Recovered` for some of its shards in the 30 s that remained. `Recovery` was `finishing`, so either its discard of a superseded copy or its `recordKnowledge` never led on. [It was the discard.](bugs/a-replica-stays-stuck-after-accept-loss.md)

### A second reading of the oracle

`124ec5f9` only adds ways to fail, so it excuses nothing. It left two gaps, in which an old put that was stored again could still undo an acknowledged delete.

- Its check skipped a `GET` that began after the delete's answer and before any other write, since it compared moments with `<`. That is just how the workload reads a write back.
- It did not apply to searches.

Both are closed, with a case each in `ReplacedWritesTest`. Every row above but the first ran with the stricter oracle, and the five seeds fail without it too. This change has had no second reader itself.
