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

## The commit that brought each format

| what | where | version | since | defined in |
| --- | --- | --- | --- | --- |
| The node that a data folder belongs to | `DATA/owner` | 3 | `b95b8130` | `node.DataFolder` |
| Its number, which tells it from a replaced one | `DATA/number` | 1 | `19912f5d` | `node.DataFolder` |
| Its cluster | `DATA/membership/membership` | 1 | `c2d3f861` | `control.client.MemoryFile` |
| The catalog, as a data node last knew it | `DATA/membership/catalog` | 1 | `ecb2be6b`, complete at `b0b0c90c` | `control.client.CatalogFile` |
| Where its controllers have moved | `DATA/membership/controllers` | 1 | `4d2262d8` | `node.MovedControllers` |
| The controllers' log entries and snapshots | `DATA/raft`, in Ratis's framing | 2 | `184f2fcc` | `control.server.LedgerMachine` |
| A controller's claim | `DATA/raft/claim` | 1 | `724dc0e2` | `consensus.LogFolder` |
| Its vote | `DATA/raft/log` | 1 | `74fccba6` | `consensus.VoteFile` |
| A data node's log | `DATA/log` | 1 | `a6b7830a` | `replication.log.LogFormat` |
| Its history, which may be deleted while the node is stopped | `DATA/log/history-*.v1` | 1 | `85bc36ee` | `replication.storage.HistoryChapter` |
| What an unfinished start knew of its seats | `DATA/log/0.start.v1` | 1 | `54244faf`, complete at `c646a003` | `replication.log.StartNote` |
| The manifest | `DATA/index/manifest` | 6 | `7735fe48` | `store.disk.Manifest` |
| A segment's rows: ids, versions and sources | `DATA/index/*.segment` | 6 | `7735fe48` | `store.disk.SegmentFile` |
| Its searchable index | the same | 6 | `7735fe48`, complete at `5661fdff` | `index.format.WrittenSegment` |
| Scrolls' lists, which may be deleted while the node is stopped | `DATA/scrolls` | 1 | `f1a86b52` | `records.scrolls.ListKeeper` |
| Revoked keys | `DATA/keys` | 1 | `16252654` | `security.RevokedKeys` |
| API keys | `api-keys.json` | 2 | `16252654` | `security.ApiKeys` |
| A backup, with its lists of versions | its folder | 4, and 5 if it was written to a bucket | `e58f1ff1` | `records.backup.Manifest` |
| Its bundles | there, and in `_backup` and `_restore` | 1, and 2 for one with a routing | `720af4ef`; `355adca1` | `records.backup.Bundle` |
| An exported list of takedowns | its file | 1 | `720af4ef` | `cli.records.TakedownList` |
| A local cluster | `cluster.json` | 1 | `07d8fe8c` | `cli.cluster.ClusterFile` |
| The benchmark's ledger and report | `--ledger`, `--json` | 1 | `9be55061` | `bench.check.LedgerFile`, `bench.report.Report` |
| The checker's record | `history.ndjson.gz` | 2 | `6cabf5f2` | `checker.history.Event` |
| Messages between nodes (the wire version) | each connection | 6 | `908bc0b6` | `transport.net.Hello` |
| [The feature version](../docs/formats.md#the-feature-version) | the controllers' log | 8 | `0c3180b1` | `model.cluster.FeatureVersion` |

Version 5 of the manifest and the rows (`fd397565`) and version 3 of backups (`3dc6c6bb`) were in no release, and are still read.

## Additions within a version

Data that lacks an addition is read as before.

### From `6880e6d3` to `5c2822c0`

| in | addition | since |
| --- | --- | --- |
| Versions, in logs and rows | An epoch, an origin and a count of fields. Bundles keep only the count. | `fd397565` |
| | Ballots, on conditional writes and those with an external version | `d27732ba`; as the stamp since `06f7ed92` |
| Log frames | `CopyClaims.superseded` | `bb381673` |
| | `CopyClaims.leftOut` | `d4c062f3` |
| The controllers' log | Epochs | `8708e6e9` |
| | The catalog of collections; aliases and lineages | `4e4e00ce`; `97bd2eab` |
| | Restores of further collections | `5cf61a2d` |
| | Reindexing; closed indices; templates | `0061ea3a`; `1aff25d0`; `797754d6` |
| | `Create.aliases` | `e64c5560` |
| | `Boot.damaged` and `Boot.leftOut` | `d4c062f3` |
| | The signing key | `1eda09f7` |
| Mappings, there and in manifests | The analyzer `folded` and date formats; further types and options | `0d91140d`; `7699bfa8` |
| | Custom analyzers; added fields; `index.sort` | `a7439729`; `9e4542de`; `f7f40acc` |
| Exported lists and backups | The list's signature, and the public key | `1eda09f7` |

### With feature version 5

| in | addition |
| --- | --- |
| Versions, in logs and rows | Write ids that name a copy's source, or a client's revision and whether it gave a version (`WriteIds`) |
| Log frames | `Frame.decided`, which an older node skips |
| The controllers' log and snapshots | The record of copies: `CollectionCatalog.copyRecord`, with `CopyRecord` and `Copy` |
| | Its commands `BeginCopy`, `AdvanceCopy` and a checked `Rename`. The earlier one keeps its tag, as `UncheckedRename`. |
| | Lineages' identities and ended lineages: `CollectionCatalog.identities` and `ended` |
| | The lineages of dropped shards: `CollectionCatalog.remains` |
| | A restored index's lineage: `PlaceRestore`, with `BackupDescent`, and `Restore.placed` |
| | What a command's sender had checked: `JoinAsSeen`, `Create.seen` and `Template.seen` |
| | The smallest heap: `OnCollections.heapBytes` |
| | The `Piece`s of a command that no entry holds: `Batch.piece` and `Snapshot.pieces` |
| Mappings, there and in manifests | Definitions of analyzers with the mark of `analysis.Revision`, `"version":"quillstone-2"` |
| Exported lists and backups | `origin.lineage`, the marks of `model.schema.LineageIdentity` |
| `Write` | The conditions `Copies` and `Stands`. `Follows` has a whole version in place of a write id. No message or backup holds a condition. |
| Messages | `Request.Level` and `Reply.Levelled` |
| | `ReadVersions.ages` and `VersionsRead.ageNanos` |
| | `onlyOpen`, `notFrom`, `level` and `onlyDeletions` in `listing.Messages.Ask` |
| | `VersionsRead.recalled`, which an older node skips |
| | `Heartbeat.heapBytes` |
| | `Task.Expand.among`, which an older node skips. `QueryDraft.Shown` is never sent. |
| Ids of scrolls and points in time | `WalkTarget.ignoreUnavailable` and `skipsPatterns` |
| A hit's `sort` | `api.search.PlaceCursor` (`p1.`), and the count of fields (`.fN`) after a score cursor |
| HTTP | The headers `Quillstone-Call` and `Quillstone-Progress` |

### With feature version 6

| in | addition |
| --- | --- |
| The controllers' log and snapshots | Pending joins: `CollectionCatalog.joins`, with `PendingJoin`, and `BeginJoin`, `EndJoin` and `PlaceRestore.seen` |
| | Where a backup's index stood: `BackupDescent.standing` and `CollectionCatalog.standings`, with `BackupStanding` |
| | `CopyRecord.firstRecorded` and `Copy.preloaded`. The record keeps the order of service, and a trade retires one index. |
| | The shards that a starting disk may have: `Boot.traces` |
| Backups | `origin.lagging`, `origin.names` and `origin.rivals`, and an `origin` in each shard's note |
| Messages | `Request.Acknowledged` |
| | `Fetch.marked` and `Task.Expand.named`, which an older node skips. `QueryDraft.Shown.secret` is never sent. |
| HTTP | The header `Quillstone-Resend-Millis`, and the 429 `still_queued_exception` that only it can bring |

### With feature version 7

| in | addition |
| --- | --- |
| Versions, in logs and rows | A ballot's unique number differs from the write id: in the lowest bit for a copy that no noop has stored again, and above it by the views that readers have added (`Version`). An older node keeps it, or resets it when it stores the version again. |
| Log frames | `Pieces.Found.earlierLog`, which an older node skips |
| The controllers' log and snapshots | Holds: `PendingJoin.held`, `CollectionCatalog.releases`, `HoldIds` and `ReleaseIds` |
| | `RemapAll`, which changes the mappings of several collections, or of none |
| | `Relative.fromBackup`, the stricter rules of `RestoredCopies`, and `KeeperHeap` |
| | An accepted loss raises `CopyRecord.firstRecorded` above every index. An earlier one does so when the cluster gets to this version. |
| | `Group.lastMerge`, which an older node skips |
| Messages | `NodeStatus.unexamined`, which an older node skips |

### With feature version 8

| in | addition |
| --- | --- |
| Versions, in logs and rows | `Version.routing`, as flag 16 of `VersionCodec` |
| The controllers' log and snapshots | `Adopt`, with `KeptState` and its `folders`. It decides whether `CopyRecord.firstRecorded` rises after a loss. An older node skips `Ledger.lostAfter`. |
| | Folders: `Boot.folder`, `Purged.folder`, `NodeLog.folder`, `FormerHolders.replaced` and `Wiped` |
| | A restore's stage: `StageTakedowns`, `Restore.stage` and `BackupDescent.alsoCopyOf`. `HoldIds` and `ReleaseIds` only replay. |
| | Holds of placement: `ChangeHolds`, `Ledger.holds` and `DrainAll` |
| | The set of controllers: `SetControllers` and `Ledger.controllers`, and in `DATA/membership/controllers` their addresses |
| | Reindexes that have yet to begin: `AnnounceCopy`, `WithdrawCopy` and `CopyRecord.announced` |
| | Standbys and the last backups: `CollectionCatalog.offsiteRecord`, with `Offsite`, and `OnOffsite` |
| Mappings, there and in manifests | The third reading (`model.schema.Readings`): tag 4 of `Analysis`, and `"index.version.analysis":3` at the start of an analyzer's definition |
| | `FieldRules.late`, which backups keep as `index.mapping.late_fields`, `once_unmapped` and `checked_fields`, `FieldRules.hidden`, `aliases`, `defaultFields`, `similarities` and `scoredBy`, `Analysis.QUERY`, `Field.distinctTerms`, and the parts in `AnalyzerSpec.hasLaterParts` |
| Searches | `Facet.OrMissing`, `Facet.Composite`, `ScoreCurve.Shuffle`, `SortKey.byLastValue`, `missingFirst` and `blend`, and `Rescoring.scored`. An older node skips `Highlight.bestFirst`. |
| Backups, exported lists and stored templates | The setting `index.version.analysis`, and `origin.left_out`, which an older release ignores |
| Messages | `KeepMessage`, `Reply.Recall`, `Reply.Referral`, `Farewell`, `Request.Recollection`, `records.scrolls.Messages`, `Write.routing` and `Order.SLOPPY`. A `Fetch.Highlight` may name an unindexed field. |
| | An older node skips the messages of `LeaderWatch`, `Reply.Done.lastBreak`, `Reply.Stored.unbroken`, `Heartbeat.kept`, `Heartbeat.vitals`, `ClusterStatus.holds`, `NodeStatus.process`, `NodeStatus.unready`, `Delta.controllers`, `ReadmissionMessage.Answer.voters`, `token` and `farewell`, `Delta.leaving`, `Outlook.leaving`, `AcceptLoss.without`, `Delta.draining`, `Delta.folders`, `NodeStatus.leaving`, `ReadVersions.existenceClaims`, `VersionsRead.clearances`, `Stored.overtaken` and `Hit.routing`. |
| | `Delta.omissions`, which must not be skipped |
| | `Task.Tally`, `Finding.Tallied` and tag 3 of `CensusMessage` replace the earlier census, whose tasks are declined. |
| Ids of scrolls, and a hit's `sort` | `ScrollId.place`, `WalkTarget.otherIds` and `PlaceCursor.id`, which an older node skips |
| HTTP | `without` on `accept-loss`, `BackupPage.leftOut`, and `as_takedowns` on a bundle |

### With feature version 9

| in | addition |
| --- | --- |
| Versions, in logs and rows | `Version.born` and `unrouted`, as flags 32 and 64 of `VersionCodec`. A bundle's entry has `unrouted`, which an older release skips. |
| | An open takedown has a ballot. A closed receipt may have `cleared`, and an external version above 1. An even one means that the receipt is open again. |
| The controllers' log and snapshots | Routed indices: `CollectionCommand.Route` and `CollectionEntry.routed` |
| | Accepted losses: `Ancestry`, in `Ledger`, `Delta`, `KeptState` and `Adopt`, with `KeptState.Stamp.branch` and `AdoptLate` |
| | The record of copies: `Copy.plain`, `BeginCopy.plain`, `Relative.replaced`, `Rename.seen` and `parted`, a `PendingJoin` of one side, and an unknown side of `Announced` |
| | Coverage: `LineageIdentity.lacking`, `Standby.joined` and `folders`, `OffsiteCommand.Supplied` and `Locate`, and `SetStandby.resumes` |
| | Aliases' histories: `Alias.onlyRead`, `heard` and `writtenUntil`, `CollectionEntry.joined`, `joinedTo` and `steady`, and `CollectionCommand.Heard` |
| | `CollectionCatalog.earlyRecord`, `Copy.serial`, and `unrouted` in `BeginRestore` and `Restore` |
| | Clones: `Command.PassBaton` and `KeepBaton`, `Ledger.changedBatons`, `Delta.batons`, `OffsiteCommand.NoteGathered` and `Outrun`, `Offsite.gathered` and `changedBranch`, and `Standby.outrun` |
| Searches | `Query.Fuzzy`, `LaterFields`, `LaterTerms` and `HashedIds`, `Slice.ids` and `Search.outdatedBy`. An older node skips `ScoreCurve.Factor.zeroIfUnscored`. |
| Backups and exported lists | `origin.sharing` and `copy`, the notes' `checksum` and `gathered`, and a digest of the lineage in a list's `chain` |
| Messages | `Request.Claim.routed`, `Reply.Overtaken.covered` and `Hit.unrouted`. An older node skips `Reply.Referral.asOf`, `Fitness.diskFull` and `logStuck`, `NodeStatus.unfitness` and `unreached`, `Spend.undone`, `Evidence.ByPeer.reader` and `read`, `ShardRequest.coming`, `ShardReply.proofMicros` and `Outlook.holdups`. |
| Ids of scrolls | `WalkTarget.filters` and `upgraded`, and `ListPlace.seed`, which an older node skips |
| `node.pem` | Lines `Former authority:`, which an older node skips |

## What each feature version added

| version | since | adds |
| --- | --- | --- |
| 1 | `7ef0b224` | The feature version itself |
| 2 | `39b7e5bb` | Preconditions on operators' commands, reports of a former data node's index, and the record of a restore's list |
| 3 | `225f5012` | The record of the nodes that an override left out |
| 4 | `908bc0b6` | Everything that came with wire version 6 |
| 5 | `be8e5edb` | The record of copies, lineages' identities, and [the rest of this list](#with-feature-version-5) |
| 6 | `14ddd601` | Pending joins, backups' standings, and [the rest of this list](#with-feature-version-6) |
| 7 | `eaf8d99f` | Holds on a restore's takedowns, and [the rest of this list](#with-feature-version-7) |
| 8 | `0c3180b1` | The kept catalog, routing, and [the rest of this list](#with-feature-version-8) |
| 9 | `0be0d13b` | The order of routed indices, the ancestry of accepted losses, and [the rest of this list](#with-feature-version-9) |
