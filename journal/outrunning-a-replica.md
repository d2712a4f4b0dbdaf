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
It is then outrun for 2 s, and for twice as long after each trial of half a second that it fails, up to 16 s. Two nodes that share shards are never both outrun by one coordinator.
Beside searches nothing is outrun, since a marked replica's share of them falls on its fellows.

## What it gains

In `OutrunTest`, one replica takes 200 ms for each step of its index. A load that would take 20 s at its pace takes under 6.

## What it does not do

The starved replica has no less to index, so the cluster is green no sooner, and has two copies of the latest documents until then. Two starved replicas of one copyset still set the pace.
