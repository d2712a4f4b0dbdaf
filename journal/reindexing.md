# Reindexing under load

## The problem

OpenSearch's reindex copies a snapshot. What is written between that and the alias swap is lost, unless the application stops or writes twice.
Here a lost write may be a redaction. So the three usual requests (create, reindex, swap) had to be safe as they are.

## Designs

Only the last was built. The others fell on paper.

| design | why not |
| --- | --- |
| Close the source to writes, copy the difference, swap | Finding the difference reads every id, so writes stop for a time that grows with the index. A write that was sent before the closing can still land after it. |
| Swap, and then copy the difference | Meanwhile searches show deleted documents, and an update builds on an old one. |
| Write to both from the reindex on | A copy that is kept as a snapshot would follow the source's deletes, and the source would depend on it for ever. |
| Copy versions unchanged, so that the greatest wins | A stamp from a later view than the target's blocks its clients' writes. A read may store a conditional version again under a new ballot, which then beats the source's next. |
| **Write to both only during the swap, and copy by compare-and-set** | |

## The design

`DocumentCopier` reads the target, then the source, and writes only if the target is unchanged. So a reindex, a catch-up and any number of writers can copy one id at once.
A reindex needs neither read for an id that the target never had.

The catalog records a `CopyOrigin`, since replaced by [the record of copies](record-of-copies.md), and the views do the rest:

1. The reindex begins in a new view, V. A write is then in its walk, or has a stamp of V or later, or began before V and settled in it. The coordinator of that last kind knows of V, and copies its own write.
2. The swap begins another view, from which `FollowedDocuments` copies every write before it is acknowledged.
3. It copies the ids whose stamps are of V or later. Replicas filter by stamp, so no other document leaves them.
4. The alias moves in a third view. A write that straddles this is copied only if no client has written the id since.

## Wrong guesses

- *`_create` will do for an absent target.* A copier reads version 1, a delete finds nothing to delete in the target, and the copier creates it. So `Condition.Follows` tells deletion records apart, and a copier writes even what looks the same.
- *The swap can make the target equal to the source.* That undoes what was corrected in the target after the reindex. Only ids that changed in the source are copied.
- *A straddling write can simply be made again on the target.* Another copier may have brought it there already, and an update may have followed it.
- *A reindex always joins lineages.* Opinions and dockets that are copied into one index would then take each other's documents down.
- *A hit's version can guard a delete by query.* Several writes may have one `_version`. `MatchChanger` reads the versions, searches those ids again, and deletes on condition.

## Under load

On three nodes, six clients sent bulks with ever new fields, and six appended to shared lists by `if_seq_no`. In 60 s there were 9 reindexes and 45 swaps, back and forth, and one node was paused
for 2 s four times. Of 54,095 puts none was refused or lost. Of 5,325 acknowledged appends none was missing from any later read, and 56 others got a 500 for straddling a swap. The slowest request took 0.8 s.

## The swap's walk

Beside OpenSearch the swap was the worst gap, at 166 ms against 34. Its walk made a round trip, with a read of the marks, for each 1,024 ids. A replica now passes up to 32 pages with nothing new by itself.
For 400,000 ids, by turns on two cores, the medians fell from 0.57 to 0.85 s, to 0.32 to 0.39 s. The rest still grows with the index. A segment that knew its highest view could be skipped whole.

## Creating indices by a write

It stays off by default. A loader with a mistyped name would otherwise fill an index of a new lineage, which a search of all indices shows and no takedown reaches.

## Each call beside OpenSearch

Milliseconds beside OpenSearch 3.9.0, as the median of three rounds by turns. Each engine had three nodes with heaps of 768 MB, and all shared two cores of a busy machine, so only the ratios count. The documents are news of about 2 KB.

```sh
perf/scripts/index-calls wikinews.ndjson.gz 10000 4 QUILLSTONE_URL OPENSEARCH_URL
```

| call | small | Quillstone | OpenSearch | large | Quillstone | OpenSearch |
| --- | --- | --- | --- | --- | --- | --- |
| `PUT _mapping` | 1 field | 24 | 198 | 400 | 27 | 187 |
| A put with new fields | 1 field | 28 | 142 | 400 | 75 | 231 |
| A bulk with a new field in each document | | | | 100 | 528 | 6,709 |
| `_reindex` | 10 documents | 131 | 203 | 10,000 | 4,049 | 4,994 |
| The swap after it | 10 | 80 | 53 | 10,000 | 166 | 34 |
| `_update_by_query` | 5 | 52 | 178 | 5,000 | 3,327 | 3,175 |
| `_delete_by_query` | 5 | 36 | 183 | 5,000 | 774 | 1,075 |

OpenSearch's swap carries nothing over. Ours took about 0.35 s for 400,000 ids.
