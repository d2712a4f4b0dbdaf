# Holds, absent racks, and leave to stop

## The problem

An operator's drill, run by a model, took one of three zones away. After ten minutes its replicas were rebuilt in the other two: the survivors went from 12 replicas each to 17 or 19, with no look at their disks, and all moved back when the zone returned. The only switch was a restart of the controllers, which stops all writes while one is away. And a rollout had only the colour of health to go by, which two operators can both see green.

## The design

None of it bears on a promise. It decides only when a move is proposed, and what an operator is told.

- `Absentees` says who is waited for: held nodes, and an absent rack. `Planner.toRebuild` repairs a last copy all the same, and only one member goes for its sake. If the second replica returns first, that move is given up.
- `DiskRoom` keeps moves within each target's free disk, by figures in the heartbeats.
- `StopRule` judges a request for leave. The leader ends a leave when the node's next process serves all its seats.

| question | option | verdict |
| --- | --- | --- |
| Where leave is judged | In the ledger's rules, as first proposed | The ledger does not know who is alive, and a rule there can never change, since logs must replay alike. |
| | At the coordinator, and then one command replaces the list of holds if it is still the one that was seen | Chosen. Of two that overlap, one is judged again. A refusal costs no entry. |
| When a hold ends | After so many of the leader's ticks, as first proposed | Each election would begin the count anew, or the count would need entries of its own. |
| | By the median of the live nodes' clocks | Chosen. The cores still have no time of day but what they are sent, and one wrong clock ends nothing. |
| How a restart is told | By the boot number | Only data nodes have one. |
| | By a random number for each process | Chosen. |
| How searches avoid a node with leave | The shard map lists such nodes | Its next process would be avoided too, and so start cold once the leave has ended. |
| | The process finds its own number in its state, and says so in its replies | Chosen. Askers count it as 38 ms slower, so it still takes what its fellows cannot. |
| Which rack is absent | Any with most of its nodes silent | A rack of one node would never be repaired by itself, though that is a machine's failure. So at least two must be silent. |
| | And only while a repair would put two replicas in a rack | With two of a rack's three nodes away, the third would take three times its load. So it is while fewer than three racks are left. |
| A replica's size | Each collection's bytes in every heartbeat | A million figures in a round of heartbeats, at the limits. |
| | The node's average | Chosen, since a move takes each collection's shards in proportion. |

## What it does not do

- Placement knows disks, and not the memory budget.
- The bytes a second of a move and the period of erasure are still set at a node's start.

**Tests.** `HeldPlacementTest` holds 300 random sets of absences, holds and disks to a model. In `RolloutTest`, nodes stop whenever they have leave, half of them lose their disks, and no write may fail. The checker has the faults `rack_away` and `rollout_onto_empty_disks`.

## Details of the behaviour

Leave needs each of the node's shards to keep two replicas with every write, and a majority of the controllers and another coordinator to stay ready. A write that crosses the close of its connection does nothing, and usually gets 503. A starting coordinator waits for every shard until 20 s pass with no further one. A node that is not yet at full speed refuses what it cannot serve, so the load on restarted one-core nodes should rise over a minute or two.
