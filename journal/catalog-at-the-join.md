# A node's stored catalog is checked as it joins

## The problem

A change of the catalog waits for two members of a group of the state after it. A recovery waits for the groups of the latest state that it has found. [Those need not meet](bugs/accept-loss-forgets-an-index-that-only-newer-nodes-stored.md), and the nodes that knew better then overwrote their files.

## The design

- `CatalogQuorum` is the one definition of both counts. With no group, a change needs any two data nodes, so a recovery needs all but one.
- `Adopt` begins a *branch*, and records in the `Ancestry` the stamp that it took. Every state and every stored stamp names its branch.
- A node takes no first state that does not cover its file. That check is on the node, since followers give out states too.
- The leader's `Latecomers` recalls such a file. If its `Definitions` say nothing new, `AdoptLate` only leaves out the holders that it names, which is what covers moves. If they only add to a catalog that is unchanged since, the new shards are seated in the running cluster. Otherwise the node exits, until the operator gives its catalog up.

## Options

| option | verdict |
| --- | --- |
| Fence each change on the nodes of the state before it too | No index could be created while the old nodes are away, and an old disk would still pass for a witness. |
| Wait for every known data node | It does not help with nodes that joined after the copy, and a lost rack would need each name. |
| Reopen the recovery, as the review proposed | Every node would exit again. Two controllers of three that exit together wait for the third, so it would take another override. And writes acknowledged meanwhile may be to an index that the later catalog has deleted. |
| Always refuse | Safe, but the usual case, an index on new nodes, would need the whole recovery again. |
| **Take what only adds, and refuse the rest** | Chosen. No write since the override can be undone by it. |
| Merge two catalogs that have both changed | Not built. Lineages, the record of copies and standbys would each need rules of their own. |
| Tell branches apart by era | Two losses from one copy can share an era, so a branch is a random number. That also stops a node which slept through the second. |

A wrong guess: that the catalog changes only when a client says so. In 3 of the first 24 seeds of `RandomLossesTest`, one node's file had an index that was still opening. The controllers took it and opened the index, and then refused the next node for having opened it too. The digest now leaves out how far a lineage has settled.

Shard numbers skip a range for each loss, but a second loss from one copy does not know of the first unless a node tells of it in time. An index that was given up could then have the numbers of a new one, and its folder would be merged into that. So such a node can join only on an empty folder.

## What it does not cover

- Until a late node starts, nobody can know of its index. Clients get 404, and may create the name again, after which the node is refused.
- A new field counts as a change, so under dynamic mapping a late node is more often refused than taken in.
- To keep a refused catalog takes a copy of the controllers from before the override.
- The warning and the operator's `--without` are in the leader's memory. After an election, the node must be started once more.
- A loss that is accepted while a listed node is of release 0.6 records no ancestry.

## Cost

Nothing in a cluster that has accepted no loss. Afterwards each reply to a heartbeat is some 70 bytes longer, and a data node that starts late joins about half a second later. A copy with no index waits for the data nodes.
