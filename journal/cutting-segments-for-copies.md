# Copy a replica as segments that its peers cut for it

## The problem

A receiver analyzed every document again, and took 12 to 17 MB a second: 8 to 12 hours for a node of 500 GB. The aim is 100 MB a second, or 47,000 standard documents.

Sending files would cost about 2 µs a document, and be bound by the network. But a segment has other shards and masked text, which no erasure would track at the receiver.
So the floor is one rewrite of what is wanted.

## Options

| option | CPU for a document | against it |
| --- | --- | --- |
| Analyze on more threads | 65 µs, and 25 for the merge that follows | Over four cores at the aim. Not built. |
| Cut a file on the sender's disk, and send that | One rewrite | A shard could not leave a full disk. Not built. |
| **Cut straight into the stream** | One rewrite, shared among the senders | A serving node pays, and a slow receiver keeps the heap of a merge meanwhile. |

## Decisions

- **Several shards in one stream.** A segment spans shards, and a cut walks all of its terms. Shard by shard, a node with 120 would walk them 120 times. All at once, it would keep its old files for an hour, and erasure would wait. So a stream takes up to a sixteenth.
- **Thin parts go as documents.** The 128th is an estimate, from 0.5 µs to pass over a document against 65 to analyze one. It was not measured.
- **Other senders need no new proof.** Their files bring their cursors, as a pull from them would, so the pull follows its own peer's log from there. That needs the [longer history](history-on-disk.md).
- **A sender says "not yet".** A cut may wait for the heap of a merge, and silence would make the receiver leave it. One that says so for five minutes is given up.
- **One piece in flight.** The sender works ahead and the receiver writes behind, so a piece of 1 MiB needs a round trip of under 20 ms for the aim, with two senders. A window would have had to relearn what slow links taught the present exchange.

## What it gave

One run each of `perf/scripts/upkeep`, on a quiet machine, soon after the load.

| | documents | time | MB a second | the receiver's CPU, its start included |
| --- | --- | --- | --- | --- |
| `78e2706b` | 1 million | 76 s | 26 | 206 s |
| Cuts from two senders, with [renumbering](renumbering-for-erasure.md) | 1 million | 27 s | 82 | 76 s |
| The same | 2.5 million | 126 s | 44 | 133 s |

Segments grew by a tenth in between, so the times compare better than the rates. The parts were not timed one by one.

We expected the larger run to be the faster, since the node's start counts for less. Each sender took 98 µs a document there, five times what an erasure takes.

## Why a cut waited

On separate machines of four cores a rebuild ran at 30 MB a second, with the senders' threads for cuts and for merges each at a fifth of a core. Three causes were found:

| cause | change |
| --- | --- |
| A cut queued for the heap behind a large merge, again for each segment. | A merge that only tidies is given up when an export waits for its heap, and none begins until 5 s after the last export. |
| With that mended, one sender still waited for 18 of 30 s. Both senders had begun an erasure when the node was lost, since a pass vouches only for the view in which it ran. | An erasure waits too, for as long as it could still end within its spare time. |
| A cut rested like a merge, for 60% of its time on four cores. | It rests a quarter as much. Its thread has the lowest priority anyway. |

A second heap for cuts would have been simpler, but the shares of the heap already add up to all of it. The first form of the waiting erasure made a checkpoint at each turn, and so a tiny segment four times a second.
A second sender is also no longer left after 1.5 s of silence if it has been sending for long, since all of its stream would be lost.

The changes were not timed one by one. A node of 2.6 million documents was then rebuilt at 75 MB a second from its start, and at 125 for the best 12 s. All three nodes shared four cores with a run of tests, and each sender got 0.4 of a core.
**So the aim is not shown to be met.** On a saturated node a cut still starves: with a quarter of the queries refused, it fell to 15 MB a second.
