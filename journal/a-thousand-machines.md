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
