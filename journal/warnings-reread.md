# Contradictions and warnings in the manual of `5c2822c0`

A model that wrote none of the code listed 26 contradictions (X), and 26 warnings that admit a loss, a wrong answer or a leak (Y). A warning is no fix, so each has a verdict here.
*Asked for* means that the caller gets just what it requested. *Wording* means that the system was right and a sentence was not. The verdicts come from reading the manual and the bugs' files, unless they name a run.

## Contradictions

| | the matter | verdict |
| --- | --- | --- |
| X1 | The goal of 25,000 queries a second on 2 billion documents | **Open.** It needs speed work. The README says that it is missed. |
| X2 | Not every response is a top 20 within 250 ms. | No system can rank more than it has capacity for, so a 429 stays. A longer page or a scroll is asked for. Late answers are **open**: [a flood](bugs/a-flood-makes-a-coordinators-refusals-late.md), and [collections](runs/short-pauses.md). |
| X3 | Incomplete answers that were not marked | Fixed, for [outdated names](bugs/a-coordinator-goes-by-outdated-names.md) and [restores](bugs/takedown-by-query-during-a-restore-succeeds-and-leaves-most-matches.md). |
| X4 | A late put undoes a delete. | See Y1 to Y3. |
| X5 | A takedown holds only in its lineage. | Right: across the cluster it would destroy unrelated documents that share an id. Lineages now [survive restores](lineage-identity.md). |
| X6 | Without the controllers, two replicas acknowledge nothing. | No fix that keeps the rest. One replica may answer alone, so it must be [marked](marks-against-peer-proof.md) before a write passes it by, and [leases](leases.md) would rest on clocks. |
| X7 | Read errors can need an override. | [Fixed](bugs/a-minute-of-read-errors-leaves-every-shard-waiting-for-an-override.md) in every case that was shown, last for an unreadable early file of a new log. |
| X8 | Things that depend on a clock | The promises do not. Timers only add refusals. An override is outside them, and two losses from one copy [have no other order](epochs.md#which-number-is-an-epoch). Whether a list is later than a backup does rest on clocks, but no check could show that a list is the *latest*. |
| X9 | What a `GET` showed could be hidden by a swap. | [Fixed](bugs/a-get-across-a-swap-shows-a-write-that-the-copy-never-gets.md), but see Y7. |
| X10 | Which 404 acknowledges a delete | Wording: the promises now say `not_found`. |
| X11 | Writes after an override can still be undone. | No fix is possible. For the clock, see X8. Writes of `6880e6d3` were stored with no epoch, so nothing tells them from earlier ones. |
| X12 | `partial` was not exact. | Fixed with X3. |
| X13 | Erasure past its deadline | See Y23. |
| X14 | `erased` can be null again, and unrelated nodes delayed it. | The delay is [fixed](bugs/deleting-an-index-while-a-node-is-away-holds-up-every-receipt.md). So is the null [after a restart](bugs/a-restart-reopens-receipts-after-an-index-was-deleted.md), unless its log is damaged. After a join it is right: that brings in another index's text, and the old time would vouch for that, as it [did in one race](bugs/a-receipt-keeps-its-time-across-a-join-with-an-unpurged-index.md). After a deletion it is only caution, and [**open**](bugs/a-deletion-reopens-receipts-that-the-index-had-erased.md). |
| X15 | Receipts that only a backup has are unsigned. | Right: anyone can edit a backup, so to sign its receipts would sign forgeries. The signed list, which `restore` demands by default, gives signed ones. |
| X16 | Two writers of one version could get 500. | [Fixed](bugs/a-versioned-write-gets-500-when-views-interrupt-it.md). |
| X17 | With a replica down, a `GET` can fail or mark it. | Fixed for one fault, and **open** after a second: [the 429](bugs/a-get-that-must-store-again-fails-on-full-disks.md), [the mark](bugs/a-get-marks-an-absent-replica-that-missed-no-write.md). |
| X18 | A burst of costly searches harms others. | [**Open**](bugs/a-burst-of-huge-queries-makes-others-partial.md). |
| X19 | A reindex that is sent again | [Fixed](bugs/a-reindex-run-again-undoes-later-writes.md). |
| X20 | A scroll has no state, yet its first id works once. | Both hold. The refusal only stops a client that would loop, and [retries no longer meet it](bugs/java-clients-own-hedge-ends-a-scroll-with-400.md). |
| X21 | Ignored parameters | [Fixed](parameters-checked.md): each is read, or cannot change the result. For `routing`, see Y8. |
| X22 | A write has 2 s, yet may wait 9. | Both hold. The first limits work on a request that has begun, and the second the age at which it may still begin, as after a pause. |
| X23 | `backup` without `--collection` saves one index and fails. | Right: an old script keeps its backup, and its exit code says that more is needed. The examples have one index. |
| X24 | A backup had no lineage. | [Fixed](lineage-identity.md). |
| X25 | Statistics are fresh, yet fixed for a scroll. | Wording: they are fresh when it begins. Otherwise [pages would skip hits](paging-by-score.md). |
| X26 | When relays are needed | Wording: 300 is where `cluster plan` asks for them, and the page on sizing now says that small machines need them sooner. |

## Warnings

| | the matter | verdict |
| --- | --- | --- |
| Y1 | A proxy forwards an abandoned put. | [No node can prevent it](bugs/a-put-that-a-proxy-holds-undoes-a-later-delete.md) for a single put, as a second reader confirmed. **Two partial cures were declined for their cost:** probing every bulk, and `Expect: 100-continue` in the Java client. |
| Y2 | A cut hides a hang-up. | The same: the node gets the very bytes of a client that waits. |
| Y3 | A slow put replaces a write of its first second. | [Fixed](bugs/a-slow-abandoned-put-replaces-a-put-of-its-first-second.md). |
| Y4 | A resent write with no id is stored twice. | Asked for. Nothing tells it from a second, equal document. |
| Y5 | A proxy changes a path. | A node cannot see the original. [The manual's own example is fixed](bugs/the-manuals-proxy-changes-ids.md). |
| Y6 | Overlapping writes | A write that loses to one that overlaps it is ordered before it, which is right. `created` and a delete's 404 can still be wrong then, which is [**open**](bugs/overlapping-writes-can-both-say-created.md). A ballot for every plain write made them exact, but gave 429s and 500s. `_create` and `if_seq_no` are exact. |
| Y7 | Partial copies drop later writes. | [Fixed](record-of-copies.md). So is [a swap back from a trimmed copy](bugs/a-swap-back-assumes-that-the-old-index-has-what-it-supplied.md). |
| Y8 | `routing` is ignored, and `load` replaces. | Asked for: a put replaces its id. OpenSearch keeps two such documents only if their routings happen to choose different shards. **Three cures were weighed, and none built.** Refusing `routing` breaks programs that follow the released manual, which accepts it. So does a 409 for a put whose routing differs, which would also need a stored routing and a ballot for every put. Making it part of the id would let a takedown by id miss a document. |
| Y9 | An alias move destroys unrelated documents. | [Fixed](lineage-identity.md): it is refused. |
| Y10 | An override loses writes. | Asked for: it gives up disks that are gone. [No order](epochs.md#no-fixed-order-does-everything) serves every case afterwards. |
| Y11 | A cut-off coordinator leaves out an index. | Fixed with X3. |
| Y12 | A partial search and a failed item get 200. | Marked partial answers are the design, and stock clients read a bulk's items. The restoring index is fixed with X3. |
| Y13 | Scrolls are not snapshots. | A snapshot would show what was taken down. For a client that stops at the total, [no fix is possible without one](bugs/a-dump-that-stops-at-the-first-total-misses-documents.md). |
| Y14 | Paging without the whole `sort` | Asked for: the request does not say where it stopped. A scroll or a point in time fixes `now`. **Two cures were weighed, and none built.** No node can tell which statistics scored the last page, so the only cure for a missing cursor is a 400, for requests that the released manual accepts. Adding the id to every `sort` would keep ties, but change the answer of every sorted search, and `search_after` would no longer mean after those values. |
| Y15 | A search shows an unacknowledged write, or a lower total. | The total says `gte`, and partial answers are marked. Promise 2 asks only that acknowledged writes show. To hide others, each search would need two replicas. |
| Y16 | Sums after an upgrade | [Fixed](bugs/a-repeated-number-is-summed-once.md): they are refused until the segment has been rewritten. |
| Y17 | Unknown fields, and patterns that fit nothing | Asked for. In a dynamic index a misspelled field cannot be told from one that no document has yet, and stock programs send those. [Strict indices](bugs/a-dynamic-index-in-the-list-lets-a-misspelled-field-delete-from-a-strict-one.md) and [the legal mapping](bugs/the-legal-mapping-makes-a-dynamic-index-where-a-typo-deletes-everything.md) are fixed. |
| Y18 | A copy that a client makes gets no takedowns. | No fix is possible: its puts are those of an unrelated index. That is why no put creates an index by default. |
| Y19 | A restore revives what is newer than its list. | No fix is possible once the cluster is gone. While a relative lives, [it is fixed](lineage-identity.md). Backups hold no aliases, but a missing one serves nothing, so no embargo opens by itself. A backup's files are out of the cluster's reach. |
| Y20 | `takedown` skips absent ids, and a job dies with its coordinator. | Neither reports success then. A takedown is for ever, so a mistyped id needs the flag. |
| Y21 | A filtered alias's scores count hidden documents. A limited key sees the cluster's health. | Fixed: [spelling out words](bugs/a-limited-key-can-spell-out-words-that-only-embargoed-documents-have.md), [counting them](bugs/a-limited-key-counts-hidden-documents-by-their-words.md), and [names in health](bugs/health-tells-a-limited-key-the-names-of-other-indices.md). Such a key still sees the cluster's totals. |
| Y22 | Counts, an open console and reasons outlast a takedown. | Counts hold no text and show no document. An answer that was sent cannot be recalled. The reason is the receipt that was asked for. |
| Y23 | Text outstays its deadline. | [Full cores](bugs/erasure-starves-on-full-cores.md) are fixed. [Spent room](bugs/a-recovery-spends-its-room-for-erasure.md) is **open**: its last cure would have a replica vote before it has caught up. A node cannot erase while it is away, or its disk or heap fails it, and the receipt then does not say `erased`. Freed blocks are beyond a program's reach. |
| Y24 | A cut-off node accepts a revoked key. | It cannot learn of it, and without peers it proves no replica fresh and stores no write. Jobs now [stop](bugs/a-revoked-keys-job-goes-on-taking-documents-down.md). A bulk was allowed when it began. Only `--revoke` is promised to reach other nodes. |
| Y25 | The signing key cannot change, nor a certificate be revoked. | Missing features, which break no promise. Without `--public-key` a restore trusts the key in the backup, which anyone who can edit that can replace. |
| Y26 | No TLS or keys by default | Only on loopback: any other address needs credentials or `--insecure`. A scroll id holds only what its client sent or saw. |
