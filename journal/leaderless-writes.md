# Writes without a leader

## The problem

Every node is stopped 1% of the time, for up to a second, and writes must keep their p99 under 100 ms
through it. With a leader for each shard, a write waits whenever its leader does. A 1% share of slow
writes sits exactly on the p99.

## Options

`simulation/study 999 300 marks false` runs the real cores on 999 data nodes for 300 simulated seconds
under those pauses, with 60,000 writes (commit bc536b3). The first row is what the writes took. The
others are not implementations: they are how long the same writes would have waited for a stopped node,
taken from the same pauses, with the protocol itself free.

| a write needs | over 50 ms | p99 | p99.9 |
| --- | --- | --- | --- |
| any two replicas, and a mark against the third | 0.025% | 21 ms | 24 ms |
| one fixed leader (Raft, with no election) | 0.89% | 0 ms | 687 ms |
| all three (a primary with in-sync copies) | 2.5% | 400 ms | 801 ms |

The leader's p99 flips between nothing and a pause: a second run, with other pauses, gave 0.92% over
50 ms and a p99 of 2 ms. Elections cut its tail to the election timeout, at the price of timers and
heartbeats for each of 1,000 groups.

With one rack of ten down, 0.54% of leaderless writes took over 50 ms, as their shard then needs both
of its other replicas. No majority scheme can do better there.

## What it costs

- **Two round trips, not one.** The median was 3.8 ms in that run. The first trip reads the version
  and raises the clocks. It cannot be skipped, because a 503 must mean that nothing was written.
- **No compare-and-set.** Two overlapping writes with one external version can both succeed.
- **Reads that write.** A `GET`, 409 or 410 must first settle the version that it rests on.

## Details that were decided on the way

**One clock for a node, a shard or an id?** The stamp takes one trip only if the coordinator's guess is
above the clock. With one clock for a node, two busy coordinators spoil each other's guesses all the
time. Only writes of one id need ordering, so ids hash to 65,536 clocks. This was reasoned, not measured.

**How long to gather a batch.** At 6,000 writes a second on six nodes, on a machine at load 80 to 95, one
node's replica, coordinator, log and socket threads together took 48% of a core with no wait, 51% with
4 ms and 47% with 10 ms. So no difference could be seen: a busy machine batches by itself. The wait is
4 ms, which in simulation turns 3,000 single writes in half a second into fewer than 300 messages to
each replica.

**A wrong guess about silence.** A replica that had missed three graces got none until it next answered
in time. But with no grace, "in time" meant before its mark was committed, a few milliseconds. A replica
that was steadily a little slower than that would have been marked for every write, for ever. Now any
reply ends the silence.

**Bulk load.** Loading 600,000 documents on six nodes cost a node's replica loop 9 µs for each document
that it stored, and its coordinator loop 19 µs for each that it sent, compilation included, on a busy
machine. That is 6% of the node's CPU, and by calculation one loop saturates at about 200,000 documents
a second for the cluster. Following fetched no body at all: a follower first looks among the changes
that it has lately taken in, and waits 100 ms before it asks for one.
