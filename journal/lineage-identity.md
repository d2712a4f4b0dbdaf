# A lineage has an identity, and backups carry it

## The problem

`restore` asked which index had the backup's name, and whether that was in the backup's cluster. Outside testers, all models, showed nine ways in which that goes wrong: a name can pass to an unrelated index, and a relative can have any name. Three destroyed documents for good.

## What identifies a lineage

| option | why not, or why |
| --- | --- |
| One random id for each lineage | A join must drop one of two, and the backups that have it are then orphans. No earlier backup has one. |
| The backup's cluster and index id, looked up in the catalog | Two indices of one lineage are strangers in a new cluster. |
| **A set with a mark for each index that was ever a member** | A join is a union, and relatives share a mark. A catalog or backup of `5c2822c0` yields marks too. |

The marks go in a backup's `origin`, since an earlier program ignores unknown fields there and nowhere else in the manifest. A single receipt has none.

Earlier releases recorded the cluster of a restore, but not its index. Such a mark is *vague*. It never joins anything, and only makes `restore` ask. So does a name.

## Growth

A lineage gains a mark of 26 bytes for each index. It keeps 1,000: the oldest 500, which every later backup has, and the newest.

The first plan forgot a lineage that ended with no takedown, as its names are forgotten. But an index that is deleted and created again continues its lineage, and its earlier backup must join it. Guessing that from names and numbers had a counter-example each time. So the catalog keeps the last 2,000 names and marks of ended lineages. With both limits reached it is under 70 KB (`RestorePlacementTest`). A backup whose mark is forgotten, and whose name is in use, is in doubt.

Whoever continues an ended lineage, by a restore or by one of its names, gets its free names as former names. The other option was to join at the reuse of a name, wherever marks overlap. That would have been a second kind of implied join, with a check of its own.

## When a restore joins

At its binding, not at the index's creation. So a prepared index joins too, and an index that was never bound relates nothing. The command first asks for a dry run, so that a refusal creates nothing.

A reused name always brings its lineage along. Letting it take a foreign backup when no id clashes was considered, and rejected: two backups checked under one scratch name would be one lineage for ever.

## Implied joins

`JoinCheck` looks each lineage's takedowns up in the other's indices. It costs a listing of the takedowns and a read of each id, which the join does anyway.

- Refusing whenever either side has a takedown is simpler, but would refuse every reindex of an index that has one.
- The only copy that it exempts is a restore's target. Any other recorded copy is in its source's lineage already, or was made with `lineage=separate`, which is the operator's word that ids may differ.
- It does not pause writes. [A pending join](pending-joins.md) covers the puts that overlap it.

The takedowns of a backup and its list are a further party to a restore's join. The command has their ids looked up before it creates anything, and the cluster does so again as it writes them, for any client. `--copy-of` waives both.

Exempting a relative that was itself restored from the takedowns' cluster would spare a standby the flag when it gets a later list. It was rejected: a real cluster may have been filled from the one that is later used for drills, and nothing on record tells the two apart.

## An index that is being restored

Refusing its searches would also refuse every search of a pattern that includes it, for hours. So its shards count as missing, and still give their hits. Every rule on partial answers then applies with no code of its own. The first version did so from the index's creation. That broke the `restore` of every earlier release, and the case `restore-accepts-a-drills-list-and-revives-takedowns`, which both ask for a complete search before anything is restored. So an index that is bound to no backup answers as empty and complete, and refuses only jobs. From the binding on, a read of an id that the index has never had gets 503.
