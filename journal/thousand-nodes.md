# Why five controllers formed no cluster of 975 nodes

`benchmarks/controllers` reproduced it: five real controllers on two cores each, and 1,000 members that have real clients and connections but no data.
At `ad80984` no phase was green within 60 s, and no coordinator ever joined. There were seven elections.
That machine was also badly overloaded, which is like having slower controllers.

The causes were found by reading, and were fixed together. They were not timed one by one.

| cause | arithmetic at 1,000 nodes | change |
| --- | --- | --- |
| A node that had not joined sent a heartbeat each 100 ms | 10,000 a second for each cold controller | Three such, and then one each 250 ms or so |
| While enough nodes were heard, but not enough data nodes, each heartbeat made the leader list them all | 1,000 look-ups for each heartbeat | It looks once a tick |
| Every controller sent every starting node the whole state, and again each second until it heard back | 100 MB a second from each, so a slow controller grew slower | 100 states a second |
| Reads were repeated each 25 ms, and commands each 100 ms, to all controllers | 40,000 reads a second for each | A wait that doubles, and that outlasts the request |
| A boot that was not answered in 1 s was made again, in another new view | Its peers' recoveries began again | 10 s |
| Each report of a log's end was a command | Up to 500 entries and fsyncs a second, and a snapshot each 8 s | Heartbeats carry it, and one entry a tick holds all |
| Each waiting node asked all controllers for the status each 10 s | 100 a second, at 2.5 ms each | Built and encoded once a tick |
| Followers took a node for neglected if it was two ticks behind | With slower heartbeats, all five would have answered each one | They compare with its last heartbeat |

Afterwards, on the same overloaded machine (a load average of 150 to 250 on 32 cores, one run), the cluster was green 33 s after its founding,
26 s after a restart of all data nodes and 16 s after one of all controllers, with no needless election.
A second run, as overloaded, took 55 s and 35 s for the first two.

## What we did not choose

- **Refusing status calls past a rate.** A balancer that probes every node would then see red. Copying encoded bytes is cheap enough.
- **Reading from three controllers of five.** It would save two fifths of the reads, but a paused controller would then cost a hedge's delay, where now it costs nothing.
- **Holding reports back at the leader.** Their senders would have taken the delay for a lost leader. In heartbeats they need no message and no retry.

## Wrong guesses

- We spread retries at random, as is usual. Commands that were lost together then no longer shared an entry: 71 entries, where a test allows 60. Retries are in step again.
- The pace of whole states assumed that heartbeats arrive evenly. In the simulation all nodes beat at the same instant, and only a burst's worth was served in each period. So there the spread is needed.

## The rest of the control traffic

Erasure's reports go from replicas to coordinators when those ask, and a purge is one command for each departure. The feature version is compared with one member at a heartbeat,
and with all only for a stranger. The handshake makes a new node dial each controller twice, which the benchmark includes. It does not include TLS.
