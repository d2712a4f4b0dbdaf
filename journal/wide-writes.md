# What writes cost on a wide cluster

`simulation/traffic` counts every message at 6,000 writes a second ([the table](runs/traffic.md)). We expected the writes themselves to be a leaf's burden. Following was as large, or larger.

| data nodes | a leaf's messages for writes | for following, each 100 ms | for following, at about 64 changes a pull |
| --- | --- | --- | --- |
| 132 | 542 | 287 | 31 |
| 264 | 272 | 267 | 29 |
| 1,000 | 71 | 162 | 22 |

A background pull nearly always finds that the coordinator has delivered everything. It is there to keep an urged pull short, and that depends on the changes between two pulls, not on the time.
So the period now grows until a pull names 64 changes, up to 1 s. A small, busy cluster stays at 100 ms. The cost is that a write which was never acknowledged spreads up to a second later.

At an assumed 20 µs a message, a leaf among 264 spends under 1% of a core on its 325 messages. Its fsyncs and indexing were not measured here.

Real machines then showed that a message through a tunnel costs more than we had assumed. So the period now grows to 2.5 s, and heartbeats slow down from 100 nodes, not 300.
A leaf among 300 has 16 messages a second for the two together, where one among 264 had 53.

## The coordinator's 6,000 messages stay

A coordinator has 500 writes a second for 307 copysets. These options were reckoned, and not built:

| option | gain | why not |
| --- | --- | --- |
| Linger 20 ms, not 4 | 10 writes among 307 copysets: 2% fewer messages | It spends the whole aim of 25 ms. |
| One message for each node, not each copyset | 6 messages among 264 nodes in 4 ms: 1% | Nothing to gain |
| Each coordinator owns a twelfth of the copysets | 2 writes among 25 copysets: 4% | Clients would need the map, or a write would take one more hop. |
| Read versions from two replicas, and hedge | 10 messages, not 12 | A paused replica then delays 2% of writes, which is p99. A refusal or an external version needs the third anyway. |
| Send a write that has an external version at once, and read the old version in the same round | 6 messages | Of two writes with the same version the second gets 409, but a replica that missed the first would keep the second, and spread it. And a shard without a majority could no longer refuse. |

With single writes spread this thinly, no batching helps. Reading from two replicas is the option to try if a coordinator's network proves to be the limit.
