# A rival on a disk that comes back replaces what a GET showed

**Open. Found by** the author of conditional writes, a model, by reasoning, and then scripted. No seed has met it. Two rival writes each reach one replica, and each gets 500.
The disk with the higher ballot is taken out, its node recovers on an empty one, and the other replica that promised that ballot restarts. A `GET` shows the lower one.
Then the first disk is put back, and its write replaces that. So both have taken effect. No acknowledged write is lost.

**Cause.** `Reading.isUnrivalled` takes a version as decided if all three replicas have it and remember no rival. That assumes that every stored rival is on one of the three.

| fix | against it |
| --- | --- |
| Drop that rule | After two restarts or moves, the first `GET` of each versioned document would index it again, and [fail on full disks](a-get-that-must-store-again-fails-on-full-disks.md). |
| Discard a disk that is known to be old | It may have the last copy of a write, which an override would want. |
| Log each promise | An fsync more for every versioned write. It is the likeliest fix, if versioned writes can be spared. |

None was built.

**Until then,** do not put a disk back into a node that has since served from another.

**Test.** `BallotRulesTest.aRivalOnADiskThatComesBackCannotReplaceWhatAGetShowed`, which is expected to fail.
