# A rival on a disk that came back replaced what a GET showed

**Found by** the author of conditional writes, a model, by reasoning, and then scripted. No seed has met it. Two rival writes each reach one replica, and each gets 500.
The disk with the higher ballot is taken out, its node recovers on an empty one, and the other replica that promised that ballot restarts. A `GET` shows the lower one.
Then the first disk is put back, and its write replaces that. So both have taken effect. No acknowledged write is lost.

**Cause.** `Reading.isUnrivalled` takes a version as decided if all three replicas have it and remember no rival. That assumes that every stored rival is on one of the three.

| fix | against it |
| --- | --- |
| Drop that rule | After two restarts or moves, the first `GET` of each versioned document would index it again, and [fail on full disks](a-get-that-must-store-again-fails-on-full-disks.md). |
| Log each promise | An fsync more for every versioned write. And the other promiser's disk may be old too, unnoticed. |
| Discard such a disk at its start | It may have the last copy of a write, which an override would want. |
| **Treat it as empty, and discard it once its peers are shown to have everything** | Chosen. The node copies its shards afresh, as it would on an empty disk. |

A disk is *superseded* if its log ends in an earlier boot than the node last reported. The log keeps that until the copies are dropped, so a restart does not forget it.
Peers that ask are shown an empty copy and are not refused, since a last sound replica must copy from both others. An override takes the disk as it is.

The first fix had two holes, which a second reader found. It left the rival in the log, so a restart within a minute replayed it into the fresh copy: the log is now trimmed after the drop.
And it could [discard what an override had left out](a-returned-disk-is-discarded-with-what-an-override-left-out.md).

**Limit.** A disk whose log is also damaged or unreadable is not discarded, as it only seems to be that old.

**Test.** `BallotRulesTest.aRivalOnADiskThatComesBackCannotReplaceWhatAGetShowed`.

**Still open.** `norIfThatDisksLogIsDamaged`, beside that test, shows the limit and is expected to fail. No fix was tried.
