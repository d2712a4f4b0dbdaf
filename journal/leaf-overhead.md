# What a search costs between the dispatcher and the ranker

On 300 one-core machines a leaf needed 120 to 140 µs for a query, against a budget of 30, and we put half of that outside ranking ([real-machines.md](real-machines.md)).
On one machine of 32 cores, sockets and loops took a sixth of the servers' time, and four times as much for each query at a quarter of the rate.
So there are two problems: a cost for each job on a small leaf, and a cost for each message on a large one.

Every time here is from four cores of a virtual machine that other work kept busy. The same build varied by a quarter from minute to minute, so counts are given where we have them.

## The roofline

| what is needed | µs | for each query, at 50 to a message |
| --- | --- | --- |
| To wake for a request and read it, and to write a reply, in a virtual machine with cold caches | about 60 | 1.2 |
| To decode 86 bytes into a query and its counts | 1 | 1 |
| To queue the job, and encode a result of 0.8 hits | 0.5 | 0.5 |

That is under 3 µs. The first row is estimated from the round trips below, and the others from [the codecs' timings](wire-format.md#generated-classes).
A leaf of that cluster also takes 60 writes a second, which no query can share.

## A benchmark of one leaf

`benchmarks/leaf` pins a real data node to one core, and asks it through real dispatchers. [The record](runs/traffic.md#one-leaf) has the figures.
Its first version asked with 16 queries to a message, and with floors that had no id, so that ties gave 2.4 hits for each query and not 0.8. Both overstated the cost.

| share of the leaf's time, at 53 queries to a message | % |
| --- | --- |
| Planning, binding, ranking and titles | 70 |
| Decoding | 2.5 |
| Proofs, jobs and pins | 1.4 |
| The scheduler, its clocks and waking the loop | 2.5 |
| Joining and encoding results | 2 |
| System calls of the loop, those for writes included | 4.5 |
| Writes, on the loop and off it | 9 |
| The collector, the compiler and the rest | 8 |

So the path is about 6 µs of 50, twice its roofline, and **the budget of 30 µs is missed by the engine's share alone.** That is 35 µs here at best, where the ranking benchmark gives 22.
Of its 70 points, some 28 go before the first posting is read.

## What each change gained

| commit | change | by itself |
| --- | --- | --- |
| `8fde05b` | Two loops serve their own connection, and no socket thread is woken. | A paced round trip of 800 bytes between two loops, three times by turns: 317, 292 and 287 µs of processor time before, and 141, 153 and 136 after. It took 324 to 362 µs, and now 123 to 141. On three real nodes, the loops and sockets made 12 to 14 context switches a query, and now 6 to 7. That one pair of runs had four cores full of compiling and merging, and the second was the later in its answers, so it shows no gain in goodput. |
| `8a6e09b` | A message takes 1.3 ms of work for each two of its leaf's threads. | Six simulated nodes of 12 threads at 12,000 queries a second: 1.08 messages between nodes for each query, and now 0.44. The median rose from 7.2 to 7.7 ms, and the p99 under slow shards from 31 to 39, since a hedge finds fewer messages to share. |
| `62184b5` | A coordinator prefers its own replica. | The same: 0.44 to 0.27. Under slow shards it saves no message (0.46 to 0.45), since its hedges must go elsewhere, and only spares half of the jobs their encoding. |
| `9c95bb7`, `855ce5c` | The thread that ran last is woken first, none beyond the cores, and fewer on a busy node. | Not shown: parking and waking were a tenth of the search threads' samples, and the noise was larger than that. |
| `f61c45e` | A call's timer starts when it arrives, so its first result wakes nobody. | Waking the loop fell from 2.2% of a leaf's samples to 0.4%, of which a factor of three is from larger messages. |
| `c086c25`, `4428481` | Sets of shards as plain words; a few hits are inserted by binary search; a tick's frame is decoded once. | An asker of 100 stand-in copysets, with its codecs, three times by turns: 76, 94 and 98 µs a query before, and 58, 63 and **111** after. The two were not timed apart. |

**On the one-core leaf all of this together gained about 1 µs.** Side by side, the builds before and after spent 7.2 to 7.7 and 6.4 to 8.7 µs on messages.
A wake-up is dear when it must rouse another processor, about 45 µs here, and on one core it is only a switch. The gains are for large nodes, and for askers.

The programs that timed the round trip and the asker, and that counted messages, were throwaways.

### Which thread has a socket

| option | for and against |
| --- | --- |
| Socket threads, as before | Three wake-ups a message. Decoding and TLS are off the loops. |
| A loop writes to the descriptor itself, under a lock | It saves one of the three, and bypasses Netty's pipeline and so TLS. Not built. |
| One connection for each protocol and direction | Simple, but a stream that flows one way costs a bare acknowledgement for most messages. Not built. |
| A lane declared for each pair of loops | Some protocols are sent by two loops, so they would have to be split. Not built. |
| The connection moves to the loops that use it, and each end announces what its loop takes. Kept. | One wake-up, and nothing to declare. A loop now pays for its own decoding, so large protocols stay on the socket threads. |

The listener's end moves at the first message, not at the handshake, since a leaf is probed for seconds before it listens.
Netty lets tasks put off sockets for a second by default, which a flooded coordinator would use, so a loop's limit is 1 ms.
A thousand members still reach three controllers within a minute: 48 s at the founding, 34 after the members' restart and 33 after the controllers', all on four cores.

### Does a coordinator overload its own replica?

With all clients at one coordinator, on 3 and 6 simulated nodes of 2 and 8 cores at 20 to 90% of their capacity, every query was in time, and the p99 was at most 1 ms above that of a coordinator apart.
The preference is worth 1 ms of backlog, so work spills as soon as a tick's share is not done by the next.

## Not kept, or not built

| idea | why not |
| --- | --- |
| On a small cluster, ask one copyset first, and the others with its 20th hit as their floor | On 500,000 documents such a floor took ranking from 171 to 146 µs. That is for one leaf of two, and for queries that are no repeats: about 2% of the servers' time, for a tick more on each. |
| Hand-written codecs, or decoding straight into the ranker's plan | All decoding is 1.4 µs. |
| One pin of the snapshot for a whole message | Proofs, jobs and pins together are 0.8 µs, and the pin is what the proofs rest on. |
| Longer ticks on one machine | About 1% (calculated), for 2 ms more. |
| A cheaper timer for the injected slow shards | It is 2% of the servers' time under that fault, but it is the fault's own cost. |
| Dropping a job that is about to be too late | A leaf that is offered a third more than it can do completes only a fifth, since the rest finish just after their time. Admission acts long before that, so it waits for a case that shows the need. |

## The rack's 13%

When a rack of the 300 machines stopped, one second had 13% more shard searches than before. **We could not reproduce that, and changed nothing for it.**
On 300 simulated one-core leaves at 5,400 queries a second, with no relays:

| a job costs | the second of the stop | the second in which the rack wakes |
| --- | --- | --- |
| 120 µs | no rise | 1.5% more |
| 290 µs, so that two replicas are nearly full | 0.3% more | 4% more |

By arithmetic, the work in flight at the rack is under 1% of a second's, and the hedge budgets of its copysets allow 3%, and 3% more from their savings.
`bench` reads 330 nodes once a second, and counts each rise as one second's whatever the time between two readings. A reading that came 130 ms late would give this figure, and a dip in the next second.
That run's series was not kept, so this is a guess. The next run should keep it, and compare the rise with that of `shards_asked` by reason.

## Wrong guesses

- **Half of a small leaf's cost is outside ranking.** With warm code and full messages it is a quarter, writes included. The real leaves also paid for a network tunnel, which this benchmark lacks, and may have been partly cold: a one-core node that compiled for itself was still at it after 150 s.
- **A leaf rebuilds Lucene's queries, and reads its processor time for each job.** It does neither.
- **Objects for each job matter.** System calls and wake-ups cost more than all of them.
