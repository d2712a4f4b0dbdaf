# A load outruns a starved replica

## The problem

A load waited for every live replica, so that none would be marked and lost to searches ([bulk-loads.md](bulk-loads.md)). Every bulk has documents for every copyset, so the slowest machine of all set the pace.
On [the yardstick](runs/yardstick.md) one whose host took half of its time held a load to 120,000 documents a second, with the others 35% busy. [A tenth of the archive](a-tenth-of-the-archive.md) took 18 minutes where 6.5 should do.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Larger windows | They only put the wait off, by as many seconds as they hold. |
| Always mark the third after a short grace | Some replica of each copyset is always last. It could never be searched, and would fetch from its peers what it had been sent already. |
| Keep sending to the slow one, and mark it | It decodes and looks up what it must then decline, and its full intake turns ordinary writes away. |
| Move its shards elsewhere | A host is often starved for only minutes, and a move copies more than the load has left. |
| **Send it nothing for a while, and mark it at once** | It copies from its peers at its own pace, and holds one frame of that at a time. |

To the replica this is the same as lost messages. So safety rests on the marks as before, and no message or format changed. If one of the other two is silent for a request's patience, the third is asked after all.
So it is if the mark takes that long. At first it was not, and while the controllers had no majority such a load got 500s and 429s, though it could reach all three replicas.

## When

A closed window puts its whole queue at the slowest replica, even if that is only a little slower. So `Laggards` asks for much: two batches in three, for 3 s, must take it three times as long as the other two.
It is then outrun for 2 s, and for twice as long after each trial of half a second that it fails, up to 16 s. A coordinator outruns one member of a copyset at most.
Nor is one while a peer of it is marked: on shared cores, two of three nodes were outrun in one load, and each fetched tens of thousands of changes.
Beside searches nothing is outrun, since a marked replica's share of them falls on its fellows.

## What it gains

In `OutrunTest`, one replica takes 200 ms for each step of its index. A load that would take 20 s at its pace takes under 6.

Three real data nodes had a core each, and one was stopped for 20 ms in every 30. Each column is one load of 250,000 standard documents on a busy machine. Other work took some of those cores in the last third of the first, so the gain is overstated.

| | before | after |
| --- | --- | --- |
| Documents a second | 1,087 | 3,042 |
| Green after, s | 242 | 217 |
| Changes that the starved one fetched | 0 | 448,000 |

It fetched nearly every document twice, since it follows both peers and both name the same ones. Having the two pulls take a page from opposite ends should halve that, and is not built.

## What it does not do

The starved replica has no less to index, so the cluster is green hardly sooner, and has two copies of the latest documents until then. Two starved replicas of one copyset still set the pace.

**On a hundred machines it was not enough.** A tenth of the archive (`a620fa95`) loaded at 125,000 documents a second while we watched, with the cluster 70% idle, which is slower than the 18 minutes before, on other hosts.
A node that lost 60% of its time was outrun, but shared one shard with another that lost 38%, which then set the pace. With three copysets a node such a pair is three times as likely.

So each copyset is now judged by itself, and both are outrun in those that they do not share. In `OutrunTest` that takes such a load from 6.3 s to 4.0, of which 3 are the trial. The shard that they share still needs one of them, but has most of that one's time, since its copying holds one frame at a time. **This was not run on real machines.**

The promise that a load marks no live replica is dropped. Its test, `aLoadGoesAtThePaceOfTheSlowestLiveReplicaAndMarksNone`, keeps its scene in `BulkLoadTest` and asserts what holds now. The old assertions hold beside searches, in a second test.
