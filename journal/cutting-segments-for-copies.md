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

We expected the larger run to be the faster, since the node's start counts for less. Each sender took 98 µs a document there, five times what an erasure takes. **The cause is not established.**
The likely one is that each cut queues for the heap behind one of the large merges that follow a load. Borrowing it once for a whole stream would end that, but could hold up erasure meanwhile, and was not tried.
