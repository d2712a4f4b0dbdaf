# A restart should cost only its own groups their proof

Evidence named one revision for the cluster, and a replica behind it proved nothing by marks. Any restart raises the revision, but only its own groups are told at once.
So 82 of 85 unrelated leaves lost their proof, and each then read from the controllers and pulled from its peers.

What safety needs is less. A seat changes hands only in a new view, so a replica must have heard of the view that its own group had at the read.

| option | bytes when nothing has changed | why not |
| --- | --- | --- |
| Every group's view | 3 for each group: 300 to a relay, in every batch | Too large |
| The highest view among the shards asked | 2 | A relay narrows the evidence for each leaf, and could not. A restart would still cost a whole cell. |
| The 16 newest views, and a revision for the rest | About 100 to a relay | Needs no clock, but never shrinks |
| Telling every node of every revision at once | 2 | A thousand messages for each restart, and still a race with the query |
| **A revision that trails by 2 to 4 s, and the views above it** | **3** | Chosen |

Any trailing revision is safe, since every view above it is listed. The clock decides only how long the list is. After 2 s every live node has had a heartbeat answered.

`WideClusterTest` cuts a peer and a stranger off from the controller and restarts a node: the stranger keeps its proof, and the peer loses it.
The simulation's examiner now challenges each replica with all views listed and with none. The patches `new-views-are-ignored` and `former-member-proves` remove the two halves of the rule.
