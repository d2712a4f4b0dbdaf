# Marks against the proof by a peer

## The problem

The proof by a peer needs no controller, and would be the simpler system. But it needs two live replicas
of *every* shard for a query to be complete. The design calculated that this fails at 1,000 machines. That
had not been measured.

## At 999 nodes, simulated

`simulation/study 999 300 marks|peer false|true` runs the real replication, control and scatter-gather
cores on 999 data nodes in ten racks, for 300 simulated seconds, with 6,000 queries and 60,000 writes
(commit bc536b3). Each data node and controller is stopped 1% of the time, for 50 ms to 1 s.

| queries not complete | all racks up | one rack of ten down |
| --- | --- | --- |
| by a peer only | 5.1% | 77% |
| by marks, and by a peer when the controllers are slow | 0 of 6,000 | 0.43% |
| *calculated beforehand: by a peer only* | *6.2%* | *81%* |
| *calculated beforehand: by marks* | *0.07%* | *1.3%* |

The calculation held for the peer proof. Marks did better than calculated, in part for a reason that does
not carry over: the simulated controllers elect a leader within 100 ms, and real ones took 200 to 500. The
rack that was down held no controller.

## On 12 machines

The same build twice, the second time with the read of the marks taken out, under the same pauses, at 5,000
queries a second for 60 s. The set-up is in
[availability-of-the-first-index.md](availability-of-the-first-index.md).

| | complete | p50, ms | p99, ms | write p99, ms |
| --- | --- | --- | --- | --- |
| pauses, marks | 100% | 8.1 | 29 | 55 |
| pauses, peer | 100% | 10.9 | 45 | 77 |
| pauses and a rack, marks | 99.28% | 10.3 | 77 | 87 |
| pauses and a rack, peer | 98.76% | 14.3 | 173 | 114 |

With four triples, two replicas of one shard are seldom stopped together, so completeness hardly differs.
The two such pauses in the second test were also the two in which the controllers had no majority, and
marks could not help. What does show is the price of the peer proof itself, 3 to 4 ms on the median. It
has to wait for a round trip from every node, and for any write that the peer has and this replica is still
syncing. These are single runs, and the driver fell behind in the second.

## The decision

Marks first, and the peer after 25 ms. On that cluster 0.07% of one coordinator's batches needed the
fallback, over all the fault tests.

The peer proof has no messages of its own. The design had a replica ask where the peer's log ends, and
then follow to there. But a round of following that *begins* after the query has arrived proves the same,
in one round trip fewer, with code that runs all the time and not only in an outage.
