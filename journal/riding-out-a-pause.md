# Ride out a pause: more places in the window, and shorter ticks

**The problem.** On [the yardstick](runs/where-the-time-goes.md), 99.79% of searches were good with slow shards and pauses. Two misses in three were refusals, in a few bursts. In those seconds there were about eight refusals for each partial answer, and the p99 was as low as 165 ms. So the window refused searches that had time to spare.

Every figure here is simulated, with the real askers, 27 leaves of 8 cores and a beat of 20 ms, at 30,000 a second and 75% busy. Every 1.2 s either two replicas of a copyset pause, or three leaves and a coordinator. That is about 40 times as often as in the benchmark. Six seeds of 7 s, the same for each row. The model's bursts of upkeep on all leaves at once were off, since the real machines showed none.

| | missed | refused | median, ms | first jobs | leaves busy |
| --- | --- | --- | --- | --- | --- |
| Before | 2.38% | 2.08% | 74 | 12.0 | 75.3% |
| Ticks of 2.7 ms in place of 6.5, alone | 1.55% | 1.31% | 67 | 11.2 | 74.3% |
| An aim of 150 ms that falls more slowly, alone | 1.24% | 0.38% | 76 | 12.1 | 76.8% |
| Both | 0.97% | 0.29% | 68 | 11.3 | 75.2% |
| Ticks of 3 ms, and an aim of 160 that falls to 100 while searches are refused | 0.99% | 0.39% | 69 | 11.4 | 75.2% |
| Ticks of 3 ms, and 60 ms of *slack* that ends between queues of 35 and 75 ms | 1.35% | 1.06% | 68 | 11.4 | 74.7% |
| Between 50 and 90 | 1.25% | 0.88% | 69 | 11.4 | 74.9% |
| Between 60 and 110 | 1.17% | 0.78% | 68 | 11.4 | 74.9% |
| And no slack in a flood. Kept. | 1.13% | 0.71% | 68 | 11.4 | 75.0% |

## The window

**A wrong conclusion of ours.** [An earlier trial](prices.md#the-window-after-a-pause) found that a longer aim made things worse. It ran at a rate just past the machines' capacity, where a queue never drains. After a pause it does.

The longer aim missed least, and was not kept. Behind a survivor that is far too slow it made 2.2% of answers partial, where `PeakTest` allows 1%, and a flood whose queue was seldom reported kept 172 ms of work at the leaves. A window is sized by the last half second's rate, so a long aim is far too long once the capacity has halved. The slack therefore depends on the queue that is measured now.

With the slack ending only in lasting overload, the first moments of a flood still made 0.65% of the admitted searches partial, against a limit of 0.5%. A pause and a flood differ in what is offered, and that shows within 50 ms. It is now 0.2 to 0.35%.

Holding places for less time behind a short queue gained little (2.61 to 2.47%, on other seeds). More patience in front of the window gained a third of what the aim did, and nothing beside it.

## The ticks

A ranking took 19 ms with no slow shard, and 37 with them. Each millisecond of the tick added two, since both the ranking and its hedges wait for one. The pace of 650 µs for each coordinator was set for leaves of one core, before there was a beat. With a beat, first jobs go once a beat whatever the tick.

| tick, with no pause | median, ms | messages a second from a coordinator | first jobs | leaves busy |
| --- | --- | --- | --- | --- |
| 6.5 ms | 63 | 1,499 | 11.1 | 75.2% |
| 4 | 58 | 1,545 | 10.4 | 73.5% |
| 2.7 | 55 | 1,696 | 10.4 | 73.7% |
| 1.5 | 53 | 1,831 | 10.3 | 73.9% |

**We expected shorter ticks to cost the leaves time, and they saved some.** Fewer hedges share a tick with the first jobs, and so fewer spoil the cover. Leaves of four threads or more now get ticks of 3 ms, unless the asker has too many peers for that.

## Not built

- **A placement with many perfect covers,** such as the lines of a cube of 3 by 3 by 3. It would save at most two jobs of twelve, which is 3% of the search time, and fits only some sizes.
- **A cheaper loop at the coordinator.** Four coordinators that were paused at once caused 28% of the misses. That comes about once in a hundred such runs, and the loop's profile is flat: no method has 5%.

## A trap in the model

With each simulated search standing for four, a copyset's job passes for large, the cover is not used, and a search has 18 first jobs. Use a weight of one or two.

## The rack's 111%

The benchmark said that a stopped rack raised the shard searches of one second to 111%. The coordinators had asked for 101% in that second. The rack's nodes were stopped just before their counters were read, so their last second's work was credited to the second in which they woke. It now goes to the second that they left unanswered.

## On the yardstick

**The question.** The model has no real coordinator's machine, no packets and lighter tails. Do the slack and the ticks gain on real machines, and what do the remaining misses wait for? One machine cannot hold 27 leaves of 8 cores. Only the coordinators change between the two sides.

With only the coordinators changed, 99.71% were good where 99.43% had been, and the median fell from 90 to 74 ms. Refusals fell to a third. The misses that were left [came from sick coordinators](sick-coordinators.md#on-the-yardstick).
