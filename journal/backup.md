# Back up writes, not files

## The problem

A backup must hold every acknowledged write, be taken under load, and be restored without serving
what was taken down since.

## Options

Only the first was built.

| | writes, read a page at a time from proven replicas | each shard's files, as a move copies them |
| --- | --- | --- |
| size for 1 million documents | 665 MB | about 1.8 GB (a third of the cluster's 5.5 GB) |
| restore | indexes everything again | copies |
| text taken down since | refused, so it never reaches a disk | on three disks until erased |
| superseded text in the backup | none | whatever is not merged away |
| stamps | given afresh | carry the old cluster's views, which would outrank the new one's writes |
| holds open | nothing between pages | files, which delays erasure |
| new shard count or index format | works | no |

Files would restore faster, but need a second way into a replica, outside the quorum. Writes need no
new rule for takedowns: one goes in first, and the ordinary 410 does the rest. The export of receipts is
the same listing with a filter.

## Yielding to clients

At first a restored write was an ordinary one, so it replaced whatever a client had written to the new
cluster. Now it is refused if the id has a version, unless both are external and the backup's is higher.
Like any 409, the refusal first settles the version that it read.

That alone misses a client's write that has its stamp but is not yet stored. So a restored write is
stamped in view 0, below every client's. One overlap was left: a plain write that read nothing has
external version 0, and the external version is compared before the stamp. We first documented that as
unlikely. [The independent check](independent-checker.md#writes-during-a-restore) then lost one such write in 840.

| option | against it |
| --- | --- |
| Rank every restored copy below every client's write | An old feed that is replayed meanwhile would beat the backup's newer version. No total order suits both. |
| Announce a restored copy first, and have stores report what they met | A second round, and new rules in the write protocol. |
| Let `restore` shut out plain writes when it starts | Those already under way still race, and only a clock could say when they are over. |
| Create the cluster shut, and let `restore` open it | One more flag. Kept. |

The flag changes only once, so a coordinator with old news errs on the safe side. It then asks the controllers
before it refuses. An open cluster pays one look at a field.

The manual at first let an operator open the cluster by hand, to give up on a restore. The independent check
lost 12,288 acknowledged puts that way: copies that had reached one replica came back with it, and won. Only a
finished restore has settled every id, so giving up now means discarding the cluster. b975c48 took the
command's word that it had finished.

| how the server could know | verdict |
| --- | --- |
| Wait until all replicas agree. | It makes an early end safe for clients, but leaves half an archive that passes for whole, and exports a short list. |
| The controllers count each shard's bundles, as coordinators settle them. | Chosen, in 0c73b5f. It costs one command for each megabyte, and `--resume` can now skip finished shards. |

## Lists that lack takedowns

A scheduled export against the new, empty cluster replaced the good list with an empty and newer one,
and the restore then revived a document. Refusing exports during a restore does not cover a cluster
that was created without `--restoring`, so the files guard themselves too.

- `--out` compares ids, not clusters: a restored cluster has a new identity, and must be able to go on with the old file.
- A restore wants the backup's cluster or a descendant, since a restored cluster may be lost before its first backup.
- It also wants the backup's own older takedowns in the list, which is all that can be asked of b975c48's files.
  Those made while the backup ran are exempt, or an export made during a long backup would be useless.

## How many shards at once

1 million standard documents, 1,000 shards, 6 nodes on one 32-core machine that was very busy (load 64
to 95). Each row is a run of 15 or 20 s at 1,000 queries and 240 writes a second, in order.

| readers | backup took | queries in time | p50 ms | p99 ms | CPU ms a query |
| --- | --- | --- | --- | --- | --- |
| none | | 100% | 7.0 | 34 | 5.4 |
| 4 | 23 s | 99.6% | 13.7 | 125 | 6.9 |
| none | | 100% | 5.4 | 42 | 5.9 |
| 4 | 18 s | 100% | 9.7 | 55 | 7.0 |
| none | | 100% | 4.3 | 29 | 4.5 |
| 4 | 21 s | 100% | 11.3 | 81 | 6.3 |
| none | | 100% | 7.1 | 57 | 4.3 |
| none | | 100% | 9.2 | 43 | 3.7 |
| 1 | 65 s | 100% | 10.6 | 39 | 3.9 |
| 1 | the same backup | 100% | 10.0 | 44 | 3.8 |

Four was the first default. It doubled the median and once missed the target, while one could hardly
be seen. The default is now one for every four data nodes.

A cluster restored from a backup taken after those runs passed `bench`'s checks against the first
cluster's ledger: 255,583 answers, and 200 held against exhaustive search.

## Details of the behaviour

A backup needs one fresh replica of each shard, or two without a majority of the controllers. A resumed one counts as begun when its earliest shard was. `backup_age_seconds` is of the lineage in which it is greatest.

In a restore, the part that finishes last ends it. The command needs room in `java.io.tmpdir` for three times the taken-down ids. In a dynamic `--mapping`, a new field gets its type from the first document of the backup that has it.

Relatives take writes throughout, and get the new takedowns together, at the end of the step that applies them. An earlier put of such an id stands and stops the restore, and one at that moment gets a 500. A join with another lineage gets 503 during that step. The lineages that a restore has joined stay one if it is given up. To go back to a restored index's predecessor, an operator must reindex.
