# Room for collections, and for upgrades

Both were decided on the properties of the options. Only the winners were built.

## How a key names its collection

| option | against it |
| --- | --- |
| A collection id in `Key`, `ShardSet` and each message | Shard numbers appear in groups, marks, cursors, log frames, the manifest and file names. Each would become a pair, and each set a map of sets, on the hot path and on disk. |
| The collection in a shard number's high bits | `ShardSet` is a bit set, and several tables are arrays by shard. All would have to become sparse. |
| A collection owns a range of cluster-wide shard numbers | Numbers are never used again, and there are 16,384 of them. |

The last won: it adds one field, `Archive.firstShard`, which takes no bytes while it is zero. Placement,
replication and the log need not know of collections at all. A late message for a deleted collection
cannot reach its successor, because that has other numbers. Sets of shards are stored as runs, so
raising the limit changes no format.

As a trial, the 72 tests of `replication` ran with their collection on shards 100 to 107. All passed but
two, which name shards from 0 to 7 themselves. Placement, the index, search and the API still count a
collection's shards from 0.

## The feature version

| option | against it |
| --- | --- |
| A number in the ledger, raised by the leader from heartbeats | Heartbeats are not in the log. An older build may join between the leader's look and the commit. |
| Each member's version in the ledger, and a command that raises the cluster's | A command, a field in each delta, and a rule for who proposes it. |
| The least of the members' versions | An operator cannot hold it back to keep a way down. |

The last won. The ledger refuses to register a member below the present least, so it never falls, and
every node already has the list of members.
