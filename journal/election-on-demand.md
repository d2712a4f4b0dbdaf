# Elect when somebody waits

## The problem

A write that misses a replica needs a mark, and a mark needs the controllers' leader. Where a controller also holds data, its pause causes both at once. Write p99 was then 300 to 480 ms, and that alone voided a step.

| option | against it |
| --- | --- |
| Shorter timers in Raft | [Tried before](write-latency.md#under-pauses). A follower looks once a timeout, so 60 ms still means up to 180. Heartbeats cost an idle cluster more, and a leader steps down at each long collection. |
| Marks without a leader, held by a majority in memory | Not built. They are lost if the controllers restart, and a change of view would have to gather them first. That is a second consensus. |
| Marks kept by the two replicas | A replica that proves itself by the controllers' marks would not see them. |
| Stand if no entry follows a forwarded command | Not built. A slow disk or a distant leader looks the same, and would be deposed again and again. |
| **Ping the leader when a mark has waited, and stand if a majority finds it silent** | Chosen (`LeaderWatch`). It only picks the moment, so Raft's safety is untouched. |

A mark goes to all controllers after 25 ms. A follower then pings the leader for 35 ms and two round trips, which it measures once a second. Of those that got no answer, the longest log stands.
Nothing changes where an election or the round trip is slow, or for a leader of an earlier release, which answers no ping.

## What it gains

The first mark after the leader is cut off, 15 times, with three real Ratis servers in one process on a busy machine:

| ms | least | median | most |
| --- | --- | --- | --- |
| Raft's timers | 213 | 278 | 446 |
| On demand | 86 | 94 | 185; the next was 109 |

## What we got wrong

We took a hand-over for an ordinary election. Ratis skips the pre-vote for every later round of it too, and we lengthened an election for slow disks only at a pre-vote.
So when all disks slowed down just as the leader went, the candidate timed out for ever, which `SlowFsyncTest` showed. The hand-over from a slow disk had the same fault.
