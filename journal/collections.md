# Collections, lineages and aliases

A cluster served one collection, so no archive's own code could start: it begins with `PUT /index`.
This entry is the whole design, and [the manual](../docs/guides/indices.md) has what users see. The last section says [what is not built](#what-is-not-built).

Two promises come with it:

1. No ordinary procedure brings a taken-down id back: not deleting and recreating an index, reindexing,
   restoring, or moving an alias to a freshly loaded index.
2. A takedown never removes another collection's document that merely has the same id.

## Shard numbers

A collection owns a run of cluster-wide numbers, from `CollectionSpec.firstShard`, and no number is used twice. So keys,
marks, views, cursors, log frames and messages need no collection, and replication does not know that there are several.

`ShardSet` was a bit for each number up to 16,384. A base offset would not do: a group holds shards of the first collection
and of the latest, and would take 125 KB once a million numbers had been used. It is now a sorted list of runs, as its
bytes always were. Numbers go up to 2^31. `ShardIndex` replaces the arrays that were indexed by shard.

Two places count a collection's shards from 0, and translate at their edge:

| where | who translates | why |
| --- | --- | --- |
| Inside a `SegmentStore` | `CollectionIndex` | Its tables, its salvage and its checksums stay as they are, and a file does not depend on where its run begins. |
| Above `Searches` and `Listings` | the coordinator's view of one collection | Users see shards 0 to n-1, as in OpenSearch. |

Health's sentences and the logs of replication use the cluster's numbers. `_cat/indices` shows each collection's run.

## The catalog

`CollectionCatalog` is part of the ledger (an added component; without it the founding collection is the only one, so old
logs and snapshots replay as before). It travels whole in a `Delta` when it changes, in the same delta as the groups. So **a
node that knows a view knows the catalog as of that view.** Everything below rests on that.

| of an entry | meaning |
| --- | --- |
| `spec` | Name, shards and mapping. Its first shard is its identity. |
| `phase` | `OPENING`: takes takedowns only. `OPEN`. `CLOSING`: deleted as far as users can tell, and not yet dropped. |
| `lineage` | The first shard of the lineage's first member. |
| `revision` | The view that its shards were moved to at its last change. |

The catalog also has the lineages that are *unsettled*, the lineage of each name that is no longer in use, and the numbers that
have been dropped. `CatalogTransition` applies the four `CollectionCommand`s (`Create`, `Rename`, `Join`, `Settle`), and checks
after each that the groups hold every live shard once. They are refused until every listed node runs this release.

## Lineages

Every member of a lineage holds every takedown of it, as an ordinary takedown in its own shards. So puts, reads and searches
look nowhere else, and a lineage of one member costs what a collection did.

**A takedown** is written to the collection that it names, and then to each other member that is not closing. The coordinator then looks
at its own copy of the catalog, and goes on until it has missed no member. It reads no controller.

**A change of members** (create, delete, join) moves the shards of every member to a new view, and makes the lineage unsettled.
Some coordinator's `LineageSteward` then:

1. *Fences* each member (`ViewFence`), by a read of each shard in the new view. A majority then knows that view, so none can answer in the old one.
2. Lists each member's takedowns, and writes them to every other member that is not closing.
3. Gives `Settle`, which counts only if the lineage has not changed again. Opening members open, and closing ones are dropped.

A takedown that settled in the old view is in the listing. One that settled in the new view had a coordinator that knew of the
change, and so wrote it to the newcomer itself. Any number of stewards may work at once, and any may die.

**The last member** is dropped at once if it has no takedown, and the lineage is forgotten. Otherwise `Settle` adds a *keeper*: a
hidden member of one shard, on the same three nodes. It is filled like any newcomer, and closes when the name is used again.

**Receipts.** A receipt says erased only when the text is gone from every member, and from every deleted collection.
`ReceiptAmender` also writes a takedown to the members that an interrupted one did not reach.

A stored *erased* cannot be taken back, and a join brings in a member that may have the text. So `LineageReceipts` judges when a receipt is
read: it shows the latest of the members' dates, or none.

Nothing records the lineage of a dropped shard. At first a former name showed that a lineage had lost a member, but an alias can take that name,
and a receipt then said erased while a dead node had the text. Now any unpurged deleted collection hides the dates of every collection whose
revision is above 0: all but an untouched founding one. Recording each dropped shard's lineage would spare the unrelated ones, at the price of a new field in the catalog.

### The design that was not taken

The review kept a hidden collection of receipts beside each lineage for good. Every takedown would then need two shards with a
majority and two writes, existing clusters would need their takedowns copied at the upgrade, and each collection would cost
twice. A keeper exists only while nobody else can keep the takedowns. The price is that a deletion waits for a majority of
each shard, and takes time in proportion to the takedowns.

## Stale coordinators

A coordinator resolves a name in its own copy of the catalog. That may be old, and the main job must not read the controllers for it.

| case | what catches it |
| --- | --- |
| The name is unknown, or not open yet | It reads the controllers before it refuses. |
| A write or a read by id, after a deletion or an alias change | The fence makes it learn the new view, and with that the entry's new revision. An operation that has sent nothing is refused as `INDEX_CHANGED`, and the API resolves the name again. |
| A search | Its read of the marks brings the catalog, so it compares revisions once it has its answer. Without controllers it needs two replicas in one view, and a data node searches no closing collection. |

## Data nodes

`IndexRouter` routes by shard number to one `SegmentStore` for each collection. The first keeps `index/`, and the others have
`index/collection-FIRSTSHARD/`. They share one log, one set of thread pools, one search scheduler and the heap for write buffers
(`StoreCommons`, `SearchThreads`). A folder is deleted only when the catalog lists its numbers as dropped. One that the catalog
does not know is kept, with a warning, since an accepted loss may have given up its creation.

## Aliases

An alias is stored in the entries that it points to, and a change raises their revisions, and is fenced before it is acknowledged.

| change | lineages |
| --- | --- |
| It is added beside others | Nothing is joined. |
| It is taken from all its collections, and given to others, in one request or later | They are joined and settled first. |
| It is added to a second lineage and later taken from the first | That may be a move or not, and a join cannot be undone. If the lineage that it leaves has takedowns, it is refused unless the request says which. |
| Its index is deleted | As if it were taken from that index. |
| It has spanned several, leaves one, and later gets a new one | The catalog remembers what it left, and the addition is refused in the same way. The first design [forgot](bugs/an-alias-that-has-spanned-two-lineages-leaves-its-takedowns-behind.md). |

`AliasChange` holds these rules, for the coordinator and the controllers alike.

## Restores

Each collection has a `Restoration` of its own. The first one's stays in the ledger's old components, and the others are in `laterRestores`.
`restore --collection` creates the collection, and `Create` names its predecessor, so that a copy under another name joins the lineage.

## Where things are

| layer | classes |
| --- | --- |
| model | `CollectionSpec`, `CollectionEntry`, `CollectionCatalog`, `Alias`, `ShardSet`, `ShardIndex` |
| control | `CollectionCommand`, `CatalogTransition`, `AliasChange`, `ShardLifecycle` |
| engine | `IndexRouter`, `OpenCollections`, `CollectionIndex` |
| coordinators | `Coordinator.documentsOf`, `SearchCoordinator.searchesOf` |
| records | the package `lineage`, and `ReceiptAmender` |
| api | the package `index`. A route gets its index from `Indices.attempt`, which checks the key and resolves the name again when it must. |
| simulation | `LineageDriver` and `LineageOracle`, at the scale `COLLECTIONS` |

## Evidence

- The simulation creates, deletes, recreates and moves aliases under its usual faults. 2,000 seeds were run, and one failed: seed 1041 copied an
  *erased* from before a join into a new member. Lookups hold that back, so the oracle judges only the first storing of it, and every lookup that `LineageReceipts` shows as erased.
- Three patches each remove a rule, and fail within nine seeds. Without the fence, 463 seeds broke neither promise, so that has no patch.
- `CollectionsTest` does the same on real processes, with receipts and erasure.
- `IndexRouterTest` opens 100 collections on fewer than 30 threads, and their write buffers stay under 1.5 times the budget of one.

Three nodes on four cores of a machine at load 90, with 100 more indices of three shards and one document each, in one run:

| of one node | 1 index | 101 | after deleting the 100 |
| --- | --- | --- | --- |
| Threads | 55 | 52 | 54 |
| Live heap, MB | 24.7 | 35.4 | 28.6 |
| Open files | 145 | 247 | 148 |
| Idle cores | 0.07 | 0.06 | 0.04 |

The median creation took 75 ms and deletion 33 ms. A search took 3 ms on one index, and about 25 ms on all. In an earlier run one of the
first ten searches of all got a 429. Each index takes a place in the coordinator's window, which has 64 at rest.
What collections cost the main job has not been measured apart from the other changes.

## Wrong guesses

- The first `ShardSet` of runs did a binary search for each run of the other set. That took `SlowReplicaGridTest` from 96 to 280
  core-seconds, since a group's shards are many short runs. Both sets are now walked once.
- Code that held a shard's number took it that the shard had a group. The first 150 seeds found `Responder` failing on one that had
  been dropped meanwhile, and `Lister` had the same fault.
- A round of the `Registrar` went by who was alive at its start. A node that died in it cost 3 s for each of its groups, and each
  collection has groups of its own. It now looks again after a silence.

## What is not built

- The checker on real clusters does not test the two promises. Only the simulation and `CollectionsTest` do.
- The answers of the index and alias calls have not been compared with a running OpenSearch's.
- No field is added by a document, and no index by a write. An index without mappings gets the default fields.
- A scroll, a point in time and `search_after` by score need one index. A field of the sort must have one type in all.
- One command backs up one index. Aliases, joins and keepers are in no backup. The simulation restores only the first collection.
- The planner counts shards and not their sizes, so a large collection may end up uneven beside many empty ones.
- A coordinator that is cut off from the controllers searches by the aliases that it last heard of, filters included.
- Receipts of every collection wait for a node that may still have the files of any deleted one.
- A receipt cannot be opened again in storage. If a joined member is deleted before its erasure, the date that shows afterwards is too early.
  Even and odd versions would mend that, but the store's list of open takedowns goes by version 0.
- The whole catalog is sent at each change, and it keeps the former names of every lineage that has a takedown.
