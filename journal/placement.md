# Place shards in three rows, and plan moves from the ledger alone

## The first placement

A query costs a message for each node that it touches, so a node should share its shards with few
peers. Yet any count of nodes and racks must give even load and three racks a shard.

| option | against it |
| --- | --- |
| Hash each shard to three nodes | Load is even only on average, and a node shares shards with nearly all others. Not built. |
| Cut the nodes into triples | It leaves one or two over, and needs a search to respect racks. Not built. |
| Line the nodes up by rack, and fold the line into three rows | When the nodes are no multiple of three, a node is in about three copysets. |

The fold has no special cases. Asked for one copyset a node, it gives 2 for 6 nodes, 10 for 30 and 333
for 999.

One copyset a node was our first default, and it was wrong for larger clusters. In the simulation of
a stopped rack with pauses, at 99 nodes, a node whose two peers were away got 180% of its load, and
96.2 to 97.6% of answers were complete. With two it was 99.7 to 100%, for 5% less goodput. Overlapping
copysets tie all nodes together, which defeats relays, so large clusters are first cut into cells of
about 48 nodes. Later moves know nothing of cells, and may join two.

## Moves

The planner keeps no state, so a new leader simply carries on. A node's share comes from the same
code as the first placement. Within 10% of it nothing moves, since each small correction makes a new
copyset. A receiver takes from the smallest copyset, and waits if that one is moving, so that three
new nodes follow one another into one: growing from 6 nodes to 9 ends with 3 copysets.

Absence is counted in the controller's own ticks and not on its clock. Otherwise a controller that
had been paused would find everyone lost.

The simulation found two deadlocks that our tests of the planner had missed. Handovers to a newcomer
that had died used up its peers' allowance of moves, so it could never be replaced. And a balancing
move waited for a lost member, whose repair waited for that move.

With six processes and 50,000 documents, a lost node's 500 replicas were rebuilt in 4.3 s. That is 16
moves, one in each 250 ms round, so at this size the limit on the rate decides.

## At 1,000 nodes

The real controller and 1,000 real clients on a simulated network, with 1,000 shards in 844 groups and
24 coordinators. The times are the controller's thread CPU on a busy machine, from single runs, and
include encoding and the applying of commands, which has its own thread in production.

| | 100 nodes | 1,000 nodes | 1,000, as first written |
| --- | --- | --- | --- |
| idle, CPU a second | 2.7 ms | 17 ms | 14 ms |
| 2,000 marks and 10,000 reads, CPU | 228 ms | 430 ms | 619 ms |
| the same, bytes sent | 5.7 MB | 5.6 MB | 5.6 MB |
| creation, longest task | 4 ms | 7 ms | 320 ms |
| a rack lost, longest task | 5 ms | 25 ms | 81 ms |

Sending every node the log would make marks cost nodes times marks. A delta holds instead the present
value of the groups that changed, and a data node gets only its own. Two costs do grow faster than
the nodes, because any node may relay and so needs the whole map: each node fetches it once at its
start (47 MB for all 1,000), and each move is told to all (16 MB in the 8 s after a rack was lost).

## Three copysets, kept

Three copysets a node held only at the founding, and only for a multiple of three nodes: 100 nodes got 300 copysets, nine each. A newcomer then took four shards from each of 24 donors.
Each cell is the mean and the most copysets of a node, from the real planner with 1,000 shards in nine racks, and then the replicas that it moved.

| nodes | before | after |
| --- | --- | --- |
| 100, new | 9 | 3, 3 |
| 27, and one more | 5.5, 24; 98 | 3.6, 7; 179 |
| 27, and nine more one by one | 6.3, 24; 798 | 4.9, 17; 1,429 |
| 27, less nine one by one | 6.7, 9; 1,318 | 4.2, 5; 1,643 |
| 27, with 20 lost and replaced | 8.8, 19; 4,302 | 4.0, 6; 6,615 |
| From 3 to 27 by threes, in three racks | 1.8, 4; 5,298 | 3.6, 6; 5,570 |

- `EqualCopysets` founds any number of nodes with three each. Three unequal racks allow no such layout, and keep the fold's four to seven.
- A receiver fills no copyset past five twelfths of a node's share, and takes first from those that are larger. So a small cluster that grows gets three.
- `CopysetMerger` moves one small copyset at a time into another, while all nodes stay within their 10%. It stops where no such move is left, which is why the figures are above three: up to 5.3 in eight random histories. The price is up to four fifths more copying after a change.

Letting a donor go below its share, for larger pieces, helped one history and hurt the next (3.8 against 4.9, and 4.8 against 4.3), and was left out.
A target layout that the planner moves toward would be exact, but it would have to be stored, or stay the same while half reached. It was not built.

## Details of the behaviour

A new node gets its share to within 10%. Small copysets that moves leave behind are merged. If no other rack has a node, a shard is rebuilt in one that already holds it. A move waits while a shard cannot be read, or, unless it is a repair, while a replica does not serve. It also waits to leave its target twice the reserve of its disk, unless it saves a last copy or too few nodes are up.

During an upgrade, `drain` returns only after every listed node is upgraded. `GET /_cluster/drain/NODE` also says whether it is a `controller`, or away and `unpurged`.
