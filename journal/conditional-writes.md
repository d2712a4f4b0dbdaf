# Conditional writes without a leader

## The problem

A job that refreshed citation counts undid an acknowledged redaction in 35 of 200 races, since it could only read and put. Two puts of one external version both succeeded.
A fix had to leave plain puts, deletes and takedowns their two round trips, and their indifference to any one node.

| option | against it |
| --- | --- |
| A sequencer for each shard | It stalls whenever its node pauses, and needs failover. Not built. |
| Merging field by field | It gives neither `_create` nor compare-and-set. Not built. |
| Promises, and a new stamp | A plain put can rank between the version that was read and the result. A small model broke in 395 of 60,000 histories. |
| Promises, the stamp that was read, and the `GET` unchanged | A `GET` shows a loser, and its rival replaces it later: 747 of 60,000. |
| **CASPaxos for these writes alone, ranked just above what they read, and a `GET` that decides what it shows** | Chosen: 0 of 500,000. Their rank [changed later](#a-write-that-got-500-came-back). |

[The manual](../docs/internals/replication.md#exclusive-writes) has the protocol. The model left five things open.

## A write that got 500 came back

A write that ranks just above what it read is below a plain put that it did not see, even one that was given up on long before. So that put [could replace it](bugs/a-put-that-got-500-replaces-a-later-update.md).
Two replicas cannot tell such a put from one that is about to be acknowledged. To rank above the first is to rank above the second, which must then find out.

| option | against it |
| --- | --- |
| Wait for all three replicas when a put may be outstanding | After a restart any may be, so one absent replica would stop all updates. Not built. |
| Rank high only when in doubt, by a fence at the controllers | The same doubt would take each update there. Not built. |
| Rank low, and lift the write once it is decided | A lifted copy on one replica has the same fault, and each update is indexed twice. Not built. |
| **Rank by the ballot, and have plain writes confirmed in the replies that they get anyway** | Chosen. |

We had turned the last one down, believing that an unconfirmed put must get 500, since it may have been shown and replaced already. That was wrong. Each version need only keep its *origin*, the stamp of the last plain write beneath it.
Origins never fall along an id's history. So an origin below the put's stamp proves that it has had no effect, and it can be stored again.
Any other origin is its own, or that of an overlapping plain write, just before which it counts as made. Either way it is acknowledged.

The origin is what the stamp used to be, so the two changed places. The bytes and the order of stored versions are as they were.

An uncontested plain write has the same messages and fsyncs as before. One that an update overtakes pays two more rounds, and waits for that update's lease.
Its claim has the next turn, so that a stream of updates cannot keep it out. A refused claim raises no clock, or rivals would spoil each other's next.

The price is that a plain version can have rivals, so its `GET` needs two replicas that remember. A restarted replica therefore [learns from both peers](bugs/a-get-that-must-store-again-fails-on-full-disks.md) what it may have promised.
Logging each promise would have cost every versioned write an fsync more, and would not have outlasted a lost disk. A disk that comes back with a rival [is discarded](bugs/a-rival-on-a-returned-disk-replaces-what-a-get-showed.md).

### Deciding in the background

That left a bad case. With one replica away and a second restarted meanwhile, the first `GET` of every plain document indexed it again, even in a cluster that had never seen an update.

So the pulls between replicas now say in which shards the peer has no open promise. Once both peers have had a version, and have said so since, it is decided for good, and one replica's word is enough.

| how a replica knows which versions those are | against it |
| --- | --- |
| The position of each id's last change, by hash, as for marks | A minute of writes fills every slot while a replica is away. |
| Those of earlier views | A plain write may arrive late, and most documents are of the present view. |
| **The least stamp that each shard has logged since** | Chosen. One late version holds back its shard until the next pulls. |

### What a plain load pays

Bulk loads had been 4 to 9% slower than those of `f9b1651`, and we suspected the ballots. That was wrong. This is the CPU of three nodes, without their compilers, over a second load of 60,000 documents of 200 words, in 68,000 samples:

| in | share |
| --- | --- |
| Confirming plain writes | 0.13% |
| Deciding in the background | 0.15% |
| Claims and confirmations at the coordinator | 0.03% |
| Comparing and encoding versions | 0.14% |
| All of replication | 7.4% |
| The store and the index | 63% |

So nothing was changed for it. We did not find where the difference lies.

## A lost race would be a 500

In plain CASPaxos the later promise wins, and the earlier writer learns that only after it has sent its change. It cannot then say whether it took effect, so healthy contention would give 500s.

| option | against it |
| --- | --- |
| The last few writers' ids in each version | Eight bytes each in every such row, and no number of them is enough. |
| **A promise is also a lease of 500 ms, and an unused one is released** | Chosen. A coordinator that dies between its two rounds holds up that id's exclusive writes for as long. Safety does not rest on the time. |

Of eight rivals, one is acknowledged and seven get 409, also with a replica down.

## A new view would be a 500 too

A plain write is simply sent again in a new view. The model gave up instead. Here a replica that has held the shard all along still knows every promise, so it may confirm an old ballot.
The writer first renews its promise, so that a majority of the new view knows of it before the change can arrive anywhere.

The simulation demands an answer to every write while one node misbehaves. These seeds got a 500 instead:

| after | of `SMALL` | of `CONDITIONS` |
| --- | --- | --- |
| The first build, which kept 16 promises of an id, for 0.5 s | 3 of 3,000 | 2 of 3,000 |
| Keeping 256, for 4 s | 4 of 20,000 | 6 of 20,000 |
| Waiting for the third replica when the first two disagree, and claiming again after a slow settling; one case excused | 0 of 20,000 | 1 of 20,000, which was that case, unrecognized |

The case that was excused: one of the two good replicas loses its seat to a move, and another write replaces this one, both before it is answered. Only one member then remembers it.
The old confirmations cannot count, since one may be from a disk that was wiped since. But the check was right: a put with an external version used to be acknowledged there, and the node that left still knows.

So the excuse is gone. A new member that is asked to renew an older ballot asks the member that it replaced, which answers once it knows that it has left. It is then *seats* that confirm, and any majority of any view shares one with them.
No write waits for that answer unless it is in doubt.

| after | `CONDITIONS` seeds with one bad node that got a 500 |
| --- | --- |
| The check restored | 5 of about 2,000 |
| Asking the former member, and counting no claim as a rival if its writer was told of the version | 4 of 9,927 |
| Nor counting a ballot that was only stored at a replica, and never promised there | 0 of 9,927, and 0 of 5,933 of `SMALL` |

## External versions

Writers of different numbers are no rivals, so promises are kept for each id and number. A new number has no origin, so an `external_gte` write of that number which it passes over is stored again.
`external_gte` is a plain write with a number. A conditional write learns the number in its first round, and so pays one more on a document that has one.

They add no message and no wait. These are 30,000 simulated versioned puts, at 6,000 a second on six data nodes:

| | `78e2706b` | with ballots | `78e2706b`, a node paused for 3 s | with ballots, the same |
| --- | --- | --- | --- | --- |
| Surveys and stores | 114,324 | 114,090 | 113,739 | 114,564 |
| Changes sent to be logged | 89,808 | 89,757 | 89,784 | 90,375 |
| MB a second at a data node | 5.24 | 5.35 | 5.23 | 5.37 |
| Median and 99th percentile, ms | 11.6, 15.7 | 11.7, 15.9 | 12.6, 21.3 | 12.6, 22.6 |

Timed by itself on a busy machine, a replica's promise takes 0.5 to 0.7 µs a put. It took 0.7 to 0.8 before a contest kept hold of its shard's memory, which is within the noise.

## Promises cannot all be kept

A load of 100 million creations makes as many. Raising the view to drop them needs the controllers. One floor for all that were dropped is safe, but would make every `GET` of an older version store it again.
So writers face a floor for each shard, and readers face only dropped promises whose change never came, in 1,024 slots for each shard.

## Where an update merges

`_update` is a `GET` and a conditional put, in the API. That costs a round trip more than merging in the coordinator, but keeps JSON off its loop, and takes the same validation as any put.
It cuts sources at byte offsets, so numbers keep their spelling and no tree is built. Its race lasts an fsync where OpenSearch's lasts microseconds, so it tries again until its timeout, whatever `retry_on_conflict` says.

A node runs its own single updates of one document in turn. With 48 clients on one document through three nodes, measured by turns after a round to warm up,
that alone cut the updates that ran out of time from 256 of 1,152 to 3, and the time from 18.8 s to 14.3 s. With 8 clients it gained nothing that could be measured.

## Evidence

On real nodes, 0 of 200 redactions that raced an update were undone. Each mutant removes one rule:

| mutant | `CONDITIONS` seeds until it failed |
| --- | --- |
| `one-promise-is-enough` | 45 |
| `ballot-needs-no-confirming` | 1,486 |
| `old-view-ballot-is-confirmed` | 2,290 |
| `get-ignores-rivals` | 6,744 |
| `ballot-crosses-a-view` | None of 10,000. It has a script in `BallotRulesTest`. |

Those counts are of the first design. Nine more mutants remove the rules that were added for plain writes, restarts and returned disks, and `BallotRulesTest` catches each.

With the oracle's excuses gone, 40,000 `CONDITIONS` seeds and 1,500 of `COLLECTIONS` gave no wrong answer. Four gave a 500 with one node down: a write in doubt was refused the room for a body,
or waited out a read whose view had ended. Both are fixed. A fifth showed that the oracle forgot that plain writes can share a clock. Then 25,000 `CONDITIONS` seeds, 8,000 of `SMALL` and 2,000 of `OVERRIDE` all passed.

A second reader found that oracle too lenient: a write could be acknowledged as replaced by an earlier one that a reader had stored again, so a lost delete would have passed.
It now goes by the order of the calls too (`ReplacedWritesTest`). 3,000 `CONDITIONS` seeds, 2,000 of `SMALL` and 1,500 of `OVERRIDE` pass with that.

Another mutant let a condition's 409 rest on a version that was settled but not decided. It survived 10,000 seeds. [A scripted history](loosened-tests.md) now tells the two apart.

Seconds in the third round beside OpenSearch 3.9.0, by turns, each with three nodes on two cores of a busy machine:

| calls | OpenSearch | Quillstone |
| --- | --- | --- |
| A bulk of 5,000 creations of 1 kB | 2.56 | 0.82 |
| A bulk of 5,000 updates | 3.29 | 0.94 |
| 200 single creations | 3.46 | 1.77 |
| 200 single updates | 2.91 | 1.53 |
| 5 updates of 1 MB | 2.16 | 0.87 |
| 320 updates of one document by 8 clients, before they took turns | 1.95, with 6 conflicts | 3.26, with none |

## Open bugs

- [A `GET` that must store a document again fails on full disks](bugs/a-get-that-must-store-again-fails-on-full-disks.md).
