# An independent check of the promises

## The problem

The simulation runs the real cores, but not Netty, Lucene, Ratis, the HTTP layer or a disk, and its
oracle was written with the protocol in mind. The checker was designed from the manual alone, before
its author read any of the source. Its later runs are in [the record](runs/promise-checker.md).

## Judging ten million answers

| option | verdict |
| --- | --- |
| Search for a linearization of each key | Not built. It is exponential in the writes left open by a pause, and searches are not linearizable by promise, so it would judge only the `GET`s. |
| Keep the last acknowledged version of each key, with one writer to a key | Not built. Overlapping writes, 504s and external versions are where the protocol is subtle. |
| Give each put its own text, and keep for each write when it was settled and when superseded | Chosen. One pass, and one rule for hits, absences, counts, facets and `GET`s. A replay judged 1.1 million answers in 18 s on a busy machine, from 92 MB. |

Three choices made it sharper than a check for stale hits:

- **Absence is judged too.** All documents are equally long and repeat their words one to four times,
  so the ranking is known without any statistics. A document that is left out needs a version that
  does not match or ranks lower. Only this and the counts caught the build that calls a missing shard
  covered (1,932 and 168 of its 2,112 violations).
- **A write that alone explains an answer is remembered**, so a refusal that comes after it is caught.
  In a build that is already stale this blames a refused delete for what is really a stale absence:
  3 to 12 such reports came with hundreds of right ones.
- **The clients wait 30 s for a reply.** A write with no reply may take effect at any time, and would
  excuse its key for the rest of the run.

## What it found

The first round checked 12.3 million answers on 12 machines at commit 4e907c2, and 1.1 million on one
machine at e752ac1.

- **One flipped bit in the file `owner` kept a node from ever starting.** The file had no checksum, so
  damage looked like another node's folder. Fixed in 453b768. Each of the ten other files in a small
  node's folder was then flipped, cut and removed, and the node came back all 30 times.
- **No wrong answer and no lost write**, in any run of an unpatched build.
- **Service under faults falls short when the nodes are busy.** At commit 4e907c2, 12 machines of 4
  cores took 6,000 of the checker's searches a second. `bench` had found a goodput of 10,525, but the
  checker's mix, with facets, snippets and sorts, kept the busiest nodes at about 90% CPU. Without
  faults most 5 s windows were 100% complete and on time. With them:

  | fault | searches complete and on time, in 5 s windows |
  | --- | --- |
  | A data node without power for 30 s | 98.6% at first, then 99.8% to 99.9%. For 10 s after its start 94%, as it answered 503 itself. |
  | A data node destroyed and replaced | 69% to 98% |
  | A controller destroyed and replaced | 57% to 98%, for 100 s |
  | One rack of three paused for 10 s | 70% to 89%, its own coordinators included |
  | One disk at 20 operations a second; one disk full | 100% |
  | A controller's disk at 10 operations a second | 93% to 99.9% |
  | After power loss of the whole cluster | Under 90% for 35 s from the restart, and not back to 99.9% after 80 s. |

  Nearly all misses were refusals, and not partial or late answers. The three controllers had
  been placed as a copyset of their own with 250 shards, so the loss of one fell wholly on two nodes.

## The second round

By then the checker also held receipts, erasure and restores. It found no violation in 14.3 million
answers on 12 machines of 8 cores at fe222b5, or on one machine at 07b7854 (0.96 million) and 682b779
(1.1 million).

Service was no better on machines twice as large at twice the rate. Of 12,200 searches a second, 79.5%
were complete and on time, and searches were refused between faults too. In one such stretch a node's search threads took 5 of its 8 cores, against 2.4 a minute
later at the same offered rate, while merges and folds took under half a core. The cause was not
found. Erasure passes every minute, the lists of takedowns and nodes that had restarted two minutes
before are all candidates, and none was ruled out.

The simulation found stale replicas in the same period that the checker did not (07b7854 and 2646925,
each about once in a million seeds). Real processes get through a few dozen faults in a run, so the
checker shows that the parts fit together, and not that rare interleavings are safe.

## The last round

At 20af8d2 it found no violation on 30 machines or on one. The rate was fixed beforehand at 72 searches a
second for each core, against 127 in the second round, and `bench`'s documents were left out. No
search was refused for load between faults, but with less to do, that does not show that the second
round's cause is gone.

The nodes' logs held one kind of exception: 105 files of saved rows were found damaged at a start, and
ignored, as designed.

The checker's 5 s rows count a search when it ends, so a row can say 100% while a paused rack holds a
fifth of them. The windows in the manual are therefore shares of what was offered.

## Writes during a restore

A script restored 12,000 ids to three nodes at 20af8d2: a third plain, a third with an external
version and a third deleted. Twelve clients wrote 4,529 of them once each, before and during the
restore. The restore was killed and resumed, with one node killed. Then every id was read.

All were right but one. A put without a version had got a 201, and the backup's copy, which had an
external version, won. About 840 writes were of that kind, and none was timed to overlap. So the
exception that the manual then admitted was not remote. Since 184f2fc a cluster
[refuses plain writes](backup.md) until its restore has ended.

The trial was repeated at 184f2fc, with 60,000 ids that all had external version 10. Sixteen clients sent
plain and versioned puts and deletes through all four nodes, from before the restore until after its end.
The restore was killed three times, the controllers' leader twice and another node once, and the whole
cluster before, during and after it. No id was written again once a plain write of it was acknowledged.

| run | writes | acknowledged | refused | ids not as the manual said |
| --- | --- | --- | --- | --- |
| 1 | 84,538 | 21,599 | 55,759 | 553, not sorted by kind. The eight that were looked at were ties. |
| 2 | 102,230 | 26,941 | 66,247 | 645, all ties |
| 3, with a coordinator cut off at the end instead of the second kill of the leader | 97,574 | 26,366 | 65,181 | 792, all ties |

In a tie a client wrote the very version that the backup has. Its write stood, as `RestoredWritesTest`
expects, where the manual said that the backup's would.

**Giving up lost 12,288 of 60,000 acknowledged puts, so [the manual no longer offers it](backup.md#yielding-to-clients).** Two of three disks stalled in
mid-restore, so some copies reached only the third node. Everything was killed, the two came back, and
`DELETE /_cluster/restoring` ended the restore. Plain puts then found those ids absent. When the third node
returned, its copies won by their external version. Two runs without the stall lost nothing.

## After the new index and query path

No run broke a promise. Using the product as its manual says found what the load could not:

| finding | why the checker missed it |
| --- | --- |
| At 020f79d, 200 npm clients on their defaults each sent one bulk of 50 large documents with no ids. Bulks wait in a long queue, the client sends again after 30 s of silence, and the server also ran the bulks of closed connections. Of 10,000 documents, 17,168 copies were stored. | It never sends a request twice, and every put has an id. |
| `quillstone search` took `field:word` as text, so `-sealed:true` excluded nothing. | It searches over HTTP. |
| Health stayed green while stalled disks failed every write. | It asks for health only after a fault. |

One new check was wrong. It demanded an exact total of partial answers too, whose total is rightly a lower bound.

## Gaps in the checker itself

Reading the promises again, and running mutants, showed four ways to pass without having been tested.

| gap | how we knew | remedy |
| --- | --- | --- |
| Nothing demanded service during a fault that spares every majority. | The list of promises | The fault is held until the other nodes have served all shards. A bound on the share of good answers would fail on a busy machine. |
| The faults on saved rows could do nothing. | One run gave a node "0 old files". In another `any-saved-row-will-do` was not caught. | They wait until rows are saved, and until the store has been written since. |
| With the real margins, a small cluster would seldom have a floor or guess it wrong. | Arithmetic: the sample needed 13 hits, and held about 10. | The patch `wide` takes the 4th best of a fifth of the shards. Without the check of the guess, 18,193 violations follow in 20 s. |
| A request that was never answered only counted as failed. | The list of promises | 30 s without an answer, at a node that is not faulted, is a violation. |

## Is the power loss real?

The same 12 machines ran the `no-fsync` patch, and all lost power at once. All 3,000 replicas came back
with logs that ended before what they had reported, said that they lacked acknowledged writes, and
served nothing. That run was ended before the checker's four minutes of patience. The unpatched build
had come back from two such losses with every write.

## Wrong guesses

- The first violation was the checker's. The id before the first was a digit shorter and sorted last,
  so a second page from it was rightly empty.
- Random damage found `owner` by luck, at the first try. Drawing a top-level entry first and then a
  file in it is what gave a two-byte file a fair chance against the index.
