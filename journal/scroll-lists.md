# A scroll lists its matches

A scroll was [a live walk](walks-without-snapshots.md). Added documents took up its first total, so a client that stopped there missed others: 3,683 of 5,118 came out with 41,000 added.
An edit could also move a document past the cursor, or out of the query. The aim: every document that matched at the start and is still live, within the first total, and never a superseded text.

## Options

Only the last was built. The others were traced through the code.

| option | why not |
| --- | --- |
| No state: leave out versions whose stamp is newer than the scroll | Loses every edited document. |
| No state: leave out documents born since | An old document that is edited into the query still takes a place, one that is edited out is lost, and one that moves is skipped or repeated. It costs every row a stamp. |
| No state: unchanged documents first, then all the changed ones | Repeats those that were edited after they were shown. An edit destroys what the index knew of the old version, so no stateless design can say what matched. |
| The ids in the scroll id | 8 MB in each request, for a million. |
| Pin the segments, as OpenSearch does | Holds up erasure, and dies with its node. |
| One replica of each shard writes ids and sort values, as first proposed | It alone scales with the cluster. But merging shards needs the sort values on disk, which erasure must then filter, and one lost node ends the scroll. |
| **The coordinator lists the ids in their final order, and three data nodes keep the list** | Chosen. With one order for all shards no sort value is stored, so erasure has nothing to do. Listing and pages are ordinary searches, with their proofs, hedges and filters. The store and the leaves do not change. |

Listing takes many searches, and no snapshot spans them. So `MatchLister` walks in the order of ids, which no edit disturbs, and sorts them itself. "The start" is the opening request: a document that matches throughout it is listed.
A search that fits one page needs no list.

## Measured

Three nodes of 1 GB and the client shared four cores of a busy machine. Six shards, short documents, pages of 1,000, two runs each.

| matches | order | first page | later pages |
| --- | --- | --- | --- |
| 5,047 | `_doc` | 0.12 and 0.38 s | 32 and 61 ms |
| 2,000,000 | `_doc` | 5.6 s. Once it ran out of time, and had no list. | 29 ms, and 19 with no list |
| 2,000,000 | Date, or score | Refused after 5.6 to 5.9 s | |

With 400,000 matches, in the second and warm run, as a live walk and then with a list:

| order | first page, s | later pages, ms |
| --- | --- | --- |
| `_doc` | 0.02, 0.68 | 16, 16 |
| Date | 0.02, 1.07 | 19, 19 |
| Score | 0.08, 1.22 | 17, 14 |

The list of 2,000,000 takes 17 MB on each keeper.

## Lists of any length

At first a list had to fit the coordinator's heap and a stock client's patience. Past 2,000,000 ids a sorted scroll was refused, and one in the order of ids walked live. That missed a document which was edited out of its query.
So did any scroll whose list could not be stored, or whose first page was allowed to be partial.

| option | why not |
| --- | --- |
| Walk live, over "matches now, or was written since the start" | It shows documents that never matched, to a script that may delete what it is shown. |
| Answer at once, and list in the background | Exact only over pinned segments, which hold up erasure and die with their node. |
| Each leaf lists one snapshot | As above: sort values on disk, and one lost node ends the scroll. |
| List in passes of 2,000,000, in the final order | An edit between two passes moves a document from one to the other. |
| **The same listing, with a merge sort on the coordinator's disk** | Chosen. |

`SortedRuns` merges 256 runs at a time, so its heap is bounded. Its files have no name, and their key is only in the heap, so neither a crash nor erasure has anything to clear.
The pieces are read from there as each keeper takes them, and the time for storing is for each piece. Python's `helpers.scan` hangs up after 10 s of silence, so a large first page is answered early, as a slow bulk is.
With partial results allowed, the shards that answer are listed, and the first page names the others.

Only `match_all` in the order of ids still walks live. No edit changes what it matches or where, and a dump of two billion documents should not wait an hour for its first page.

Three nodes of 768 MB shared four cores of a machine at a load of 40. A term matched 6,000,000 documents in 24 shards, and the client gave up after 10 s of silence. After the first page, 100 were edited out of the query. One run each:

| order | first page | shown, all distinct |
| --- | --- | --- |
| `_doc` | 34 s | 6,000,000 |
| By a number | 27 s | 6,000,000 |

Tests: `ExportTest.howeverManyMatchItGivesOneThatIsEditedOutOfItsQuery` and `soDoesOneThatOpensWithoutAShard`, `SortedRunsTest`, and `SharedScrollListsTest.storingTakesAsLongAsItMakesProgress`.

## What it cannot do

One coordinator lists, within one request. We expected a million ids a second. It is 360,000 to 590,000 by id, and fewer in other orders, where each round passes over its whole shard.
So hundreds of millions want slices, each of which has its own list. While no data node has been upgraded to keep lists, a scroll that needs one gets a 503.

## What failed

Listing first had to fit the default timeout, so the machine's speed decided whether a sorted scroll was refused. Now each round, and each piece that is sorted, moves the deadline while the client waits (`ListingTime`).
Counting rounds alone still failed on a coordinator that ran a twentieth of the time.

An id that was cut off just before its added place was still a valid id, of a live walk with a total. `ExportTest.aDamagedIdIsNeverAFailureOfTheServer` found that, and `listMark` refuses it.

During an upgrade, a coordinator of the release before skips the place, and goes on as a live walk from the last hit.

## Details of the behaviour

After 3 s the 200 of a first page goes ahead, and a failure then breaks the connection. The coordinator sorts a long list in encrypted files in its data folder, and refuses the scroll if it cannot. Three data nodes keep a list in `DATA/scrolls`, and one is enough. A node keeps 1 GiB of lists, or a twentieth of a larger disk. The search in an id may have 1 MiB.

If a write changes the terms of a fuzzy word or phrase prefix that has reached `max_expansions`, the next page of a point in time gets a 400.
