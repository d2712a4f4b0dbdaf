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

## What is not shown

The second build stores nothing new. A release that raises a stored format still leaves a node no way back but an empty folder,
since the store does not wait for the feature version before it writes.
