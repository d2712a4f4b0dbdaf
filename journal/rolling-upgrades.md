# Testing an upgrade before there is a next release

## The problem

The codec could skip what it did not know, and the cluster had a feature version, but no test had ever run two builds together.
Every release so far had ended in a full stop. `formats.txt` also said only "has a codec of its own" of four types, so an edit to
one of those, or to the writing of a number, would have passed every test and broken the next upgrade.

## The second build

| option | why, or why not |
| --- | --- |
| The last release | It speaks wire version 5, and cannot talk to this one. From the next release on it is the right partner. |
| A system property that overrides the feature version | It puts a switch for tests into the product, and both "builds" would send the same bytes. |
| A Maven build of an edited copy | Tens of seconds for each run, and Maven inside a test. |
| Four edited sources, compiled into copies of the jars | Chosen. `NextRelease` raises the version, and adds a component to each handshake and heartbeat. |

`RollingUpgradeTest` moves three nodes to that build while four clients put, update, delete, take down and search.
No change to the product was needed for it to pass.

## Recorded bytes

`RecordedBytesTest`, `RecordedTasksTest` and `RecordedCursorTest` hold the hand-written codecs to recorded bytes, both ways.
The score cursor is among them although no node sends it to another: a client carries it from one coordinator to the next.

## From release 0.5

Four nodes of `622e13dd` went to this release in turn, under `check-promises remote --rate 120 --keys 8192`, on four busy cores. No promise was broken in 65,859 answers, 24,899 of them to writes, and the feature version rose from 7 to 8. The checker does not heed readiness, so the node that was starting refused its quarter. A backup and a list of the earlier release then restored whole.

## What is not shown

The second build stores nothing new. A release that raises a stored format still leaves a node no way back but an empty folder,
since the store does not wait for the feature version before it writes.

## What reads each release's data

| stored by | what | read by |
| --- | --- | --- |
| `b975c48` | Segments and manifests of version 1 | `store.legacy.LegacyMigration`, which [migrates them](../docs/operations/restarts.md#data-of-older-releases) |
| `b975c48` | An unfinished restore, which is bound to no backup | `records.legacy.UnboundWrites`, `cli.legacy.UnboundRestoreCheck` |
| `f9b1651` | A damaged segment with no spare dictionary | `store.legacy.DictionaryFinder` |
| `aaed9320`, which was no release | The file `unindexed.1` | `store.legacy.UnindexedFile` |
| `f9b1651`, `6880e6d3` | Searchable indexes of version 4 | `index.legacy.BucketPostings`, `index.legacy.OldestPairs` |
| `6880e6d3` | Provisional stamps | `replication.legacy.Renumbering` |
| `5c2822c0` | The origins of copies | `model.legacy.StoredOrigins` |
| `622e13dd` | The holds of a restore's takedowns | `records.legacy.HeldIds` |

Where older data differs by only a few lines, today's reader has them: `LogFormat` for log frames without the seal by which a frame is found after damage, `Version.outlasts` for the order of provisional stamps, `Transition` for controllers' commands without epochs, which replay as they ran, and the uses of `PartSettings.isRevised` and `AnalysisSettings.revises` for analyzers as `5c2822c0` read them, with `EARLIER_FOLDED` and `PartSettings.isThird` for those of `622e13dd`.

## Details of the behaviour

A node serves the segments of releases 0.2 and 0.3 as they are, and rewrites them in the background. Those releases up to 0.2 recorded no overrides, so after an upgrade health may name a copy that is left out. A migration from 0.1 serves nothing meanwhile, and begins again after a crash or a full disk. During an upgrade from 0.4, scores through a filtered alias still count hidden documents.
