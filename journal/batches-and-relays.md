# Pace batches by the cost of messages

We first tied the batch window to latency: a quarter of it, from 1 to 10 ms. On 30 virtual machines
with 24 coordinators that gave batches of one query. At 2,200 queries a second a node spent 12% of a
core searching and 74% on messages, and goodput was 2,040. Latency stays low until messages saturate
a node, so it is the wrong signal.

| window | result |
| --- | --- |
| Three quarters of the latency, up to 25 ms | Simulated goodput fell 18% where searching is the cost, as batches grew lumpy. |
| 0.65 ms for each coordinator or each peer, whichever is more | Goodput 5,000 on those machines, together with checkpoints at random times. Kept. |

Fixed windows, simulated: 30 nodes, 3 coordinators, 50 µs a message, 11,250 queries a second
(`LoadStudy#windows -Dnodes=30 -DshardMicros=3 -DmessageMicros=50 -Dseconds=4`, commit `d67f43f`).

| window | complete in time | median, ms | messages a query |
| --- | --- | --- | --- |
| none | 0% | | |
| 1 ms | 8.8% | 99 | 5.2 |
| 3 ms | 79.9% | 30 | 4.4 |
| 10 ms | 100% | 42 | 1.5 |
| 30 ms | 58.8% | 83 | 0.7 |
| the rule, here 6.5 ms | 100% | 28 | 1.9 |

The 30 ms row was mostly a fault of [shedding](shedding.md), and rose to 97.9% once that was fixed.
A window follows a batch rather than precedes it, so a lone query never waits.

## Relays

Simulated: 300 nodes, 24 coordinators, 50 µs a message on one thread of each node
(`LoadStudy#relays -Dnodes=300 -DshardMicros=20 -DmessageMicros=50 -Dgoodput=10000 -Dseconds=2`).

| queries a second | flat: complete in time | through relays | its median, ms | its messages a query |
| --- | --- | --- | --- | --- |
| 1,000 | 0% | 100% | 16 | 386 |
| 6,000 | 0% | 100% | 51 | 46 |
| 10,000 | 0% | 100% | 58 | 34 |

Flat fails at every rate, and we did not trace why. The likely cause is that a coordinator's thread
falls behind its messages, takes all its peers for silent, and pings them, which keeps it behind.

On real machines flat worked at 99 nodes, with a goodput of 7,000. Relays at 300 did far worse than
simulated. With the flat rule's 7.8 ms between batches, a node sent 2,400 messages a second and no
rate was met. Three times that gap cut the messages and gave a goodput of 2,000, with most nodes
about 60% idle. [wide-clusters.md](wide-clusters.md) has the causes, and how that became 10,000.

## Copysets against spread placement

Simulated: 99 nodes in 10 racks at 798 queries a second (`LoadStudy#placement -Dnodes=99
-DshardMicros=100`, commit `d67f43f`).

| copysets a node | messages a query | rack stopped: complete in time | rack and pauses |
| --- | --- | --- | --- |
| 1 | 64 | 99.95% | 99.34% |
| 2 | 79 | 99.98% | 99.74% |
| 4 | 103 | 100% | 99.74% |
| every shard its own | 146 | 99.91% | 99.70% |

Two is the default from nine nodes up; [placement.md](placement.md) has the runs at a higher load
that ruled out one. The second copyset helps only because the router lets a loaded node give it up.
