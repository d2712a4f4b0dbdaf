# A thousand machines

**The question.** Does a cluster of the brief's width form, load, serve 12,000 queries a second with slow shards and pauses, and keep its promises? One machine cannot hold its processes, and a model has no sockets.

## What the rehearsals found

`PeakStudy -Dnoisy=true -Dnodes=933 -Drelays=48 -DcellLeaves=26 -Dcoordinators=10 -Dcopysets=1 -DbeatMillis=10 -Dfaults=PAUSES`, in single runs of 2 or 3 s. The same model gives 98.4% for the 300 machines that held 99.9%.

| build | good at 12,000 a second |
| --- | --- |
| `3615f2b4` | 11.6%, and 51% at 4,000 |
| A tick probes few idle peers | 91.6% |
| Or relays are bypassed only after 80 ms more of silence | 91.3% |
| Both | 91.6% |
| Both, on 918 nodes with 45 or 60 relays and lighter queries in the model; four runs | 95.7, 99.4, 99.8 and 99.9% |
| The same with three copysets a node, which was the default | 71.2% |

**The askers flooded themselves.** Each kept every leaf warm, and all of a thousand probes fell due in one tick, every 10 s. A coordinator's own messages then waited so long that it took all its relays for silent.
It asked their 311 leaves itself, which kept it behind for good. Either change alone ends that. Both stay, since any other stall of its links would start it too.

| what else grew with the cluster | now |
| --- | --- |
| A relay kept track of every leaf, at every tick. | It has the 93 of its cell, and takes on others when asked for them. |
| A dead leaf was probed, and so dialled, every 38 ms by each asker. With 600 dead, that took a third of a core each. | Every 250 ms, once it has been silent for 4.5 s |
| Cells had 100 leaves unless `cell-leaves` said otherwise. | Every five relays make a cell. |
| With one copyset a node, 950 nodes had 950 copysets, and 951 would have had 317. | The odd nodes disturb only one or two cells of 48. |
| The driver ended each step's faults on one node after another, and gave the whole run up if one was down. | All at once, and one in a hundred may fail. |
| It read 1,000 pages of metrics in the same instant. | Over 800 ms |

With three copysets a node, every shard of such a cluster has its own. Three replicas are then paused together 0.1% of the time, which is all that the target allows. So from 200 nodes on the default is one. That bound is reckoned, and was not searched for.

Real nodes, 40 to a process, formed a cluster of 237 on one machine, loaded, took a census through relays and passed the audit. They shared the machine with other work, and met no rate.

## Why 453 leaves missed 12,000 while over half idle

Only 500 machines could be had. [The record](runs/thousand-machines.md) has their figures: 12,000 a second was 96 to 99.6% good, and no thread was full. One cell alone had met that rate. We took it for waiting: ticks, rests, chains of hedges, and a window that follows the worst of 151 copysets.

The hosts took 29% or more from a tenth of the leaves, and up to 48% from relays. With that, `PeakStudy -Dstarved=true -Dnoisy=true -Dnodes=453 -Drelays=25 -Dweight=4 -DbeatMillis=5 -Dfaults=PAUSES -Drate=12000` fits them.

| | the machines | the model |
| --- | --- | --- |
| Median, ms | 84 to 99 | 97 to 109 |
| Ranking; pilot; marks, ms | 73; 8; 5 | 75; 10; 4 |
| Shards that coordinators rerouted | 3.7% | 3.6 to 4.1% |
| Good at 12,000; at 16,000 | 96 to 99.6%; 68% | 90 to 98%; 79% |

Each change below was a throwaway, tried by itself in runs of 3 s. A cell is the share that was good, for each seed that was run. In the second table both sides had the same pauses. The first has chance pauses, so two points or so are noise.

| | as it is | changed |
| --- | --- | --- |
| No window at all | 91.1 | 93.1 |
| The window follows a cell's best relay, and not its worst | 91.1 | 90.8 |
| Three times the budget for hedges | 91.1 | 91.3 |
| No rests between calls to a leaf that is behind | 91.1 | 84.2 |
| Relays tick every 16 ms, not 10 | 91.1 | 90.8 |
| Coordinators tick every 4 ms, not 8. The median falls by 11 ms. | 95.8 | 96.4 |
| First hedges wait for no tick | 95.8 | 97.3 |
| Relays take turns by their probes' round trips | 91.1, 95.8 | 88.5, 96.7 |
| Eight cells of three relays | 91.1, 95.8 | 93.0, 96.9 |
| Two copysets a node | 91.1, 95.8 | 68.7, 62.4 |

| | as it is | changed |
| --- | --- | --- |
| Rests twice as long | 89.7, 93.1 | 94.5, 96.7 |
| Half the margin before the deadline | 89.7, 93.1 | 97.5, 94.3 |
| Silent after four usual round trips, if that is over 20 ms | 89.7, 93.1 | 91.0, 91.4 |
| Silent after 35 ms | 89.7, 93.1, 91.7, 98.3, 90.9 | 95.6, 96.5, 92.9, 99.3, 92.4 |
| **A job costs a leaf half as much** | 89.7, 93.1 | **99.82, 99.93** |
| That, and silent after 35 ms | 99.82, 99.93 | 99.68, 99.89 |

**Wrong guess: that it was waiting.** The mean leaf is a third busy, so a copyset needs most of a core at this rate. Among 151, some always have one replica paused or two starved. Three of the four that the slow logs named most had a host that took over half of its time, and fellows with about a quarter of theirs idle.
Without the window, the queries that it refused are partial instead. A later silence helps where the rate is missed anyway, and costs where it is nearly met, so it was left out. Longer rests were not tried there.

The logs show one thing that the model lacks. One coordinator's loop was often 30 to 70 ms late, and it had half of the sampled answers that lacked whole cells. Clients gave it nearly its full share. They hedge after 100 ms at the latest, which was the median, so their budget probably went on healthy queries. That was not tried.

What would raise the rate is a cheaper job, or leaves of two cores.
