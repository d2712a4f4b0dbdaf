# Steer around starved coordinators and relays

**The problem.** On [300 machines of two cores](one-core-machines.md#three-hundred-of-two-cores), 11% of 25,000 queries a second were refused while the leaves were over half idle.
Four of the 14 coordinators made four fifths of the refusals. The worst had lost a quarter of its time to its host, and still got its full share of the calls: a client picks the coordinator that owes it the fewest answers, and a refusal comes at once.
A relay with a third of its time was named most often in the slow log, and still got two fifths of its share. It was avoided only while it was silent, and its waits looked like any relay's, since those are mostly the leaves'.

## The client

`RefusedReadsTest` simulates 12 coordinators, of which some refuse half of their searches. Cells are refusals in 100,000.

| coordinators that refuse | 1 | 2 | 3 | all |
| --- | --- | --- | --- | --- |
| Before | 5,586 | 10,050 | 14,602 | 50,153 |
| A refusal counts as an unanswered call, and fades in 2 s | 479 | 4,286 | 8,407 | 50,146 |
| A refused read also goes elsewhere, while most coordinators refuse none | 5 | 2,362 | 6,497 | 50,146 |
| The choice also looks past refusing neighbours | 5 | 12 | 22 | 50,152 |

Those second reads come out of the 2% budget for slow ones. With all refusing, 148 calls in 100,000 were repeated, against 138 before.

## The coordinator

A relay's turns now fall with the square of its recent silences, of which the first two are free. In `RoutingTest`, one of four that stalls for 80 ms in every 200 got 20% of the calls before, and 5% after.
Without a bound on that, it got none in the 1,000 calls after it was well, so it keeps one turn for 25 of a fellow's. Leaves are not treated so: a full leaf seems silent too, and its fellows have no room to spare.

## On the real machines

**No gain was shown there.** 87.5% were good in 22 s before, and 89.8% in three minutes after, with `2dd5fd04`'s change, which lacks the last row and the bound. By then other machines were the starved ones.

**A wrong reading.** In between, one driver reported 99.93% at its share of 25,000, and we took that for the cluster's. Five of the eight drivers had failed to start, so the rate was 9,375. Merge the reports before believing one.
