# Decided versions outlast a restart

## The problem

`DecidedVersions` lived in memory. If one replica was away and both others restarted, the first `GET` of every document stored it again. That [marked the absent replica](bugs/a-get-marks-an-absent-replica-that-missed-no-write.md), and [failed on full disks](bugs/a-get-that-must-store-again-fails-on-full-disks.md).

Logging it had been turned down, since a claim that outlived an override or an old disk would give a wrong answer.

| option | against it |
| --- | --- |
| A log record that raises a ballot and has no body | It mends the full disks and not the mark, and the store and the peers would need a new kind of change. Not built. |
| A part of `CopyClaims` | Those are written whole whenever a cursor moves, and this has a stamp for each busy shard. They are also repeated unchanged after a trim, when the frames that limit them are gone. Not built. |
| A summary in the log, believed as the process's own knowledge is | A disk that was copied file by file may have versions in its index that its log lacks, and still pass for sound. It would call them decided. Not built. |
| **A summary in the log, which counts when two replicas recall it** | Chosen. Only one disk may go back unnoticed. And if only one replica has restarted, the other's memory is enough. |

## How it stays true

A summary speaks of the frames before it, and a replay lowers its bounds by those that follow. Each segment begins with one, so a trim loses nothing. It names the groups' revision, and is dropped if an epoch has begun since. A log that is old, damaged or unreadable passes none on.

## Evidence

`RecalledDecisionsTest` has the rules. With the epoch, the bounds and the second replica all left out, five of its six cases fail.
4,000 seeds of `CONDITIONS`, 3,000 of `SMALL`, 1,000 of `OVERRIDE`, 300 each of `ERASURE` and `RESTORE` and 250 of `COLLECTIONS` pass. We did not count how many of them reach the new rule.

## Cost

A summary every 2 s while writes are being decided, with a stamp for each shard that has undecided ones. An idle node may spend an fsync on it. After a restart, a reply has a flag for each id until both peers have been heard. None of it was timed.
