# A coordinator went by outdated names

**Found by** a tester, a model, on three nodes.

## An index that exists got a 404

A coordinator that was cut off, or met an election, had not heard of a new index. A delete got 404, which counts as acknowledged, and the document stayed. `liv*/_count` gave 0, and was not partial.

**Cause.** An unknown name made it ask the controllers, but a read that failed gave the old catalog as the latest.

**Fix.** Such names are now *unconfirmed*. What it knows of still works, since queries must go on without the controllers. An answer that rests on a name's absence, or on a pattern that fits nothing, is a 503.
The controllers had 150 ms, which would have made that a common answer on a busy machine. They now have 1 s, or three fifths of a search's timeout.

The same coordinator said that a deleted index "already exists", which loaders take for success. So a call that changes indices now does nothing on unconfirmed names.
Descriptions, such as `GET /{index}`, still give what it last heard, since clients ask for them before they search.

## A pattern left out a new index

A pattern, or a list with `ignore_unavailable`, that had *gained* an index was searched without it, and the answer was not partial.

**Cause.** The indices that are searched have not changed, so their replicas cannot tell.

**Fix.** Such a search also reads the catalog, while it runs. If the controllers have not answered by its deadline, it gives its hits and is marked partial. A named index needs no such read. Nor does an alias, since all its indices change when it does.

A tester of the fix, a model, then showed that a point in time pinned the one index that its pattern was known to fit (`a-point-in-time-of-a-pattern-lacks-an-index-and-is-marked-complete`). Opening one on a pattern now needs the controllers.

**Options that were dropped.** Moving every index to a new view at each creation costs a fence for each, and would restart their rebuilds. Making a creation wait for a majority of every set of replicas would block it whenever one shard is lost, which is when an operator needs a new index to restore into. One of the two must give way: on a cut that leaves a coordinator with the replicas of the old index, and the controllers with other nodes, either the creation waits or the pattern is unsure.

**Cost.** A second read of the controllers for each search of a pattern, and no complete answer for one while they have no majority.

## A search stayed on the old index when its alias moved

A coordinator that reached the replicas but no controller went on searching the old index after a swap, and without a new filter. It showed deleted and embargoed documents for as long as the cut lasted.

**Cause.** A change of aliases moves their indices to a new view, which fences writes and `GET`s. A proof by a peer needs only the two replicas to agree on the view, and said nothing of the coordinator.

**Fix.** `Evidence.ByPeer` has the revision that the coordinator knows, and a replica declines a collection that has changed since. Any change counts, new fields too. A mere restart or move does not, so searches go on through those.

## A walk stayed on the old index when its alias moved

A scroll or a point in time went on under the index's own name, on purpose. But after a reindex, deletes and redactions through the alias reach only the new index, so later pages showed the old text.

**Fix.** It keeps the alias, and so ends with the 404 that a replaced index gets. Following the alias would suit a copy in `_doc` order, but an alias may move to unrelated documents, and the walk would then pass for whole.

**Tests.** `ChangingNamesTest`, and `AliasRulesTest` in the simulation.
