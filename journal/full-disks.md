# Keeping the reserve for takedowns

## The problem

Puts were refused once less than 5% of the disk was free, measured every 2 s. But the log of the puts
that had been accepted still had to be written again as segments, and merges wrote whenever they liked.

Each run below had three nodes on five shared cores, with data folders on RAM disks. Four clients sent
bulks of 1,000 documents of 2 KB for 40 or 50 s, and a fifth sent takedowns one after another.

| build | disks | shards | takedowns acknowledged | least free | at the end |
| --- | --- | --- | --- | --- | --- |
| before | 200 MB each | 12 | 17 of 33 | 0 | Logs of 111 to 121 MB that could never be folded. |
| the log's fold counted, and a floor for the index | 200 MB each | 12 | all 524 | 6.2 MB | |
| the same | 400 MB for all | 12 | all 766 | 9.8 MB | |
| the same | 200 MB each | 1,000 | all 912 | 0.6 MB | One node had caught up into a log that it could not fold. |
| and catching up stops at the floor | 200 MB each | 1,000 | all 757 | 4.9 MB | No node could fold: 1,000 tiny segments take about 8 MB. |
| and 8 KiB counted for each shard | 200 MB each | 1,000 | all 721 | 6.6 MB | Every log trimmed. |
| the same, at `908330a` | 200 MB each | 12 | 372, and at least one got 504 | 5.2 MB | A batch that also held puts had been declined whole. |
| and such a batch is split, four runs | 200 MB each | 12 or 1,000 | all 2,281 | 5.3 MB | |

## Options

| option | outcome |
| --- | --- |
| A larger least reserve | Not built. To cover a log of 256 MiB and its fold it would be larger than these disks, and a merge can take 12 GB. |
| A ballast file, deleted when the disk fills | Not built. Whoever writes next gets the room, and that is the fold. |
| Count what is owed, and give each writer a level at which it stops | Chosen, in `4ce2d9c`. [The manual](../docs/operations/disks.md#a-full-disk) has the levels. |

The estimates can be wrong, so the index also measures the disk before each write of 64 KiB, and stops
at the floor. That is what kept takedowns going in the fifth run.

A merge that must leave the whole reserve would never run on a disk that is down to it, and then deletes
would never make room. So a merge that wins room back may borrow.

## What it costs

- A survey does not carry sizes, so the puts of the last burst are declined at their store, and get 504
  and not 429: up to 1,884 of them in these runs, against 3,558 before.
- Three nodes on one file system each count only their own log. In one such run none could finish its
  fold. Takedowns went on.
- Erasure needs room for a second copy of a segment. With 12 shards on 200 MB that was more than was
  left, and it waited. Puts now [leave that room](erasure.md#a-disk-at-its-reserve).

## Details of the behaviour

Moves to a node and tidying merges stop at the reserve, and flushes and erasure at the last 64 MiB. A node's history of recent ids takes up to a 200th of its disk. A recovering replica may use the room for erasure, to give a shard its majority back. The node then erases the shards that fit, and logs what the others lack.
