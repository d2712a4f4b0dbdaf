# A burst of huge queries makes others partial

**Open. Found by** running the simulated `HUGE_QUERIES` case with seeds 1 to 12. It misses 99.9% in 2 of them on 12 nodes, in 7 behind relays, and in none behind relays with cheap searches. The worst had 98.2%. No answer was wrong.

**Cause.** Nothing tells a huge query from an ordinary one of its kind until its first turn is over, and that turn is never cut short. In the model it is 20 mean searches on every leaf, or 33 ms of the whole relayed cluster.
Four to six within 400 ms make a queue that others cannot pass in time. The leaves were only 57 to 66% busy over a run.

| suspect | result |
| --- | --- |
| Hedges repeat the huge ones | Behind relays each shard of one was searched 1.02 times. On 12 nodes it was 1.2. |
| They hold places in the window until their cutoff | With an answer right after the first turn, 5 seeds still missed. |
| The model's surveys stand in the queue, where a real node lets them pass | Part of it. With that, 2 seeds missed behind relays, and narrowly, at a rate 7% higher. On 12 nodes 3 did. |

**What would help.** On 12 nodes with passing surveys, we had the model finish the rest of a long first turn only while no other search waits:

| a search steps back after | seeds that missed | queries of 82,980 that missed |
| --- | --- | --- |
| Never | 3 | 128 |
| 10 means | 0 | 15 |
| 5 means | 3 | 51 |

**Why it is not built.** The model's ordinary queries cost at most 15 means, and still 5 was too few. A real pasted paragraph needs 30, so `SearchScheduler` allows 64. A shorter turn must be timed on real text.
Nor would this case show it, since the model has a scheduler of its own.

**One cause is fixed.** In the real scheduler, a first turn that ran out counted in full towards the mean, so each huge query doubled the next one's turn. It now counts as 8 means.
On a simulated clock, six huge searches among 120 ordinary ones held the thread for 95 ms, and now do for under 30. Where every search is long, turns take about 25 searches to grow, in place of 4. This was not timed on real text. `FirstTurnTest` shows both.

**Two more are fixed.** A long task was cut in three, but two pieces often went to one replica, so a huge query blocked some leaves for twice as long as others. And a scout repeated all the copysets of one job. Each piece now goes to another replica, and a scout takes one copyset.

| mean share missed, seeds 1 to 8 | 12 nodes | behind relays |
| --- | --- | --- |
| Before | 0.03% | 1.18% |
| With no hedges at all | 0 | 2.84% |
| A second piece counts as 6; 15 ms of wait | ; 0.004% | 0.39%; 0.19% |
| As 38 ms. Kept. | | 0.09%, and two seeds still miss |

**Test.** `DeadlineUnderFaultsTest.hugeQueriesSpareTheOthersHoweverTheyBunch`, which is expected to fail. The variants of the model are not committed.
