# Read the marks by asking a majority, not through the leader

## The problem

Every batch of queries needs the marks as of a moment after it arrived. That is thousands of reads a
second, on a path whose whole idle median should be 2 ms, and it may use no clock. When the read
fails, replicas fall back on a peer, which needs two live replicas of every shard.

## Options

| option | one-way messages in a row | needs |
| --- | --- | --- |
| A leader's lease | 2 | Clocks. Ruled out, and not built. |
| Ratis's ReadIndex | 4: to the leader, its heartbeat round, and back | a live leader |
| Quorum read | 2: to every controller, and back | any majority |

In the quorum read a follower answers with the end of its log, and a leader with its commit index.
The reader's state is current once it reaches the highest bound of some majority. Answers carry
deltas. As first conceived it had only that rule, under which a busy log makes nearly every read wait
for an entry in flight. So there is a second: if a majority has seen no term above the leader's, the
leader's commit index is enough. That is ReadIndex with both halves sent at once. `ReadQuorum` has
the argument.

## Measured

`ReadComparison` in commit 7314162: three real Ratis servers and a reader in one process, joined in
memory, with real fsyncs. 2,000 reads a second for 2 s, the two methods alternately. Each cell has the
three runs after a warm-up. The machine was very busy (load 60 to 90 on 32 cores), so the p99s, 1 to
9 ms for both, say nothing. There were no sockets, which flatters ReadIndex, and it carried no delta.

| | quorum read | ReadIndex |
| --- | --- | --- |
| idle, median | 93, 87, 104 µs | 100, 80, 139 µs |
| idle, CPU of all four nodes for a read | 165, 155, 205 µs | 227, 135, 200 µs |
| commits back to back, median | 248, 177, 173 µs | 505, 391, 354 µs |
| leader cut off at the start: reads of 4,000 with no answer in 20 ms | 1, 0, 9 | 1,005, 594, 489 |

We expected ReadIndex to lose when idle too, and without a network it does not. The quorum read won
on the last two rows.

## What it does not do

If the leader stops while a follower holds an entry that it does not know to be committed, reads wait
for the election. Reads of the marks [mostly do not](unapplied-marks.md). To shorten that window the leader announces each
commit at once, where Ratis would wait for its next heartbeat.

## Checked

`RandomFaultsTest` cuts, stalls, restarts, rolls back and wipes controllers under commands and reads,
and requires that no read or command goes back. One run of 24 seeds checked 80,382 reads without a
violation, and 15 seeds passed with five controllers.
