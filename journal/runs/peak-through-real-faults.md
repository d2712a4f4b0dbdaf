# The peak through real faults, in width and in depth

[Release 0.6 missed its targets](release-0.6-under-real-faults.md) on machines that were a third idle. These runs follow the changes to how nodes coordinate.

## The questions

1. **The yardstick.** With TLS, does it hold 25,000 queries and 6,000 writes a second at 99.9% through seven real faults and an erasure pass, and at 99% with two controllers paused? What causes each miss, and what is the highest rate? One machine cannot cut a rack's power or lose packets between racks, and its cores serve half that rate.
2. **Width.** Do 225 leaves of two cores hold 12,000 a second? The model says so, but it never explained the real run on 453 leaves.
3. **Depth.** Do 200 million documents on 100 machines hold 10,000 a second through an erasure pass? No smaller cluster has 6 million documents a node together with the floor of a hundred shards.

The scripts were first tried on 17 small machines, for four minutes.

## How the yardstick is run

It has 27 data machines of 8 cores in 9 racks, 10 coordinators of 4, 3 controllers of 2, and 20 million documents in 1,000 shards, with TLS and keys. Slow shards and pauses go on throughout, and a restarted node gets both again. A rack is three data machines. The data folders keep unsynced writes through a loss of power.

A separate program, the *canary*, writes and checks an index of its own beside the benchmark. Drivers on starved hosts are left out before a step begins.

## Before the changes, and after the first

One cluster ran both, in this order, with a full restart between. `8e403ba0` coordinates as 0.6 does, and names the cause of each miss. `64830e6c` has the new proofs and the later cutoff.

**The hosts grew worse between the two, so they show no gain or loss.** They stole 8% of the data machines' time in the first and 12% in the second, when six machines lost 30 to 56% for minutes. In the second the writing driver fell seconds behind: all five drivers had 94.6% good, and the table has the other four.

| at 25,000 and 6,000 a second | `8e403ba0` | `64830e6c` |
| --- | --- | --- |
| The whole step | **98.31%** of 600 s | **96.22%** of 440 s |
| A rack is dead | 94.4% | 99.99% |
| The minute after it starts cold | 97.7% | 92.7% |
| One controller after another is dead | 94.5% | 96.5% |
| Two controllers are paused | 26% in 0.6 | 83.7% |
| 35,000 a second, with no further fault | **85.6%** of 60 s, and 89.6% without the writing driver | |

The canary checked 447,154 answers and read all 52,241 ids back. It and the benchmark found nothing wrong.

| cause of a miss | `8e403ba0` | `64830e6c` |
| --- | --- | --- |
| Refused | 51% | 59% |
| The coordinator's loop was behind | 16% | 10% |
| Waited for the controllers | 5% | under 0.4% |
| No replica of a copyset could answer: silent, behind or unproven | 7% | 13% |
| Others, mostly one or two queued replicas beside a silent one | 21% | 18% |

- **Refusals overshoot.** In some seconds half of the searches were refused while the median was 80 to 100 ms, and they went on for a second or two after a copyset's short silence.
- **A coordinator's one loop of searches took 0.53 to 0.57 of a core,** so a bad second's hedges fill it.
- **A rack cost more when it started than while it was dead.**
- Even the most starved machines stayed 15 to 20% idle.

## After all the changes

`012b0695` on a new cluster with seven drivers. Its hosts stole only 3% of the data machines' time, so **the gain over the runs above cannot be credited to the code,** except without controllers. `erase-within-seconds` was 1,200, and all 27 nodes made a pass within the first step. A first try of the first two steps was spoilt by drivers that started late: it offered 17,857 a second through the seven faults, and had 99.86%.

| step | good | refused; partial; late | target |
| --- | --- | --- | --- |
| 25,000 and 6,000 a second for 600 s, with the seven faults and erasure | **99.885%**, and **0.029%** late by coordinators | 7,620; 7,855; 1,688 | 99.9%, and 0.01% |
| The same with two controllers paused for 45 s | 99.89%, and 99.53% over the 60 s around them. No put was refused, and 1.5% of writes were late. | | 99% |
| 35,000 a second for 180 s | **77.1%** | 795,405 refused and 645,262 partial | 99.9% |

No answer was wrong, and none was audited. The canary checked 654,000 answers, but did not finish reading its ids back.

**Two thirds of the first step's misses came in one second.** A rack was dead or still starting, and the two other replicas of one copyset fell silent together. That explains 2,164 partial answers. The other 9,250 of that second were late or refused, because the coordinators fell behind. Without that second the step has 99.96%.

The load took about 120 s. A query took 64 ms, and 141 for the slowest 1%.

| cores at 25,000 a second | |
| --- | --- |
| A data machine's 8: searching | 3.61 |
| Merging and erasing; indexing; logging | 0.45; 0.09; 0.05 |
| The replica's loop | 0.35 |
| Other work, and the network's tunnel | 0.5 |
| Idle; waiting for the disk; stolen | 2.7; 0.05; 0.24 |
| A coordinator's 4: its one loop of searches; its clients | 0.53; 0.51 |

At 35,000 the data machines were 83% busy, with 5.1 cores in search. If all their time could be used, the limit would be about 40,000.

## Width: 225 leaves of two cores

`a0c7f717` on 225 leaves of 2 cores in 15 racks, 15 relays of 3, 12 coordinators of 4, 5 controllers of 4 and 5 drivers of 6, without TLS. 3 million documents in 1,000 shards, default settings, slow shards and pauses. One cluster. The hosts stole 7% of the leaves' time and 42% of the worst one's, 13% of the coordinators' and 43% of the writing driver's.

Traffic began a minute after the load. The second step, after five minutes of it, was named beforehand as the one that counts.

| at 12,000 and 2,880 a second | good | refused; partial; late | late by coordinators | median and p99, ms |
| --- | --- | --- | --- | --- |
| From 110 s, for 180 s | **99.61%** | 4,565; 2,354; 1,605 | 0.017% | 66, 154 |
| From 297 s, for 180 s | 99.985% | 24; 96; 202 | 0.003% | 67, 143 |

- **It is met, in one step of two.** The limit that pauses set is 99.993 to 99.996%.
- Four in five of the first step's misses came within 20 s, when four relays of one cell were stalled or busy together. Most of the rest were a driver's stalls.
- Of the second step's 322 misses, 152 were the driver's stalls and 123 those of coordinators.
- A leaf was 25% busy and 68% idle. It spent 0.16 of a core on searches and 0.10 on its loop.
- None of 5.5 million answers was wrong, 30 were audited at rest, and the canary checked 56,130.

25,000 a second on leaves of four cores was not tried. It needs about 1,100 cores.

## Depth: a tenth of the archive

100 data machines of 4 cores in 10 racks, 10 coordinators of 4, 3 controllers of 2 and 6 drivers of 6, without TLS. 200 million documents in 100 shards, 6 writes for 100 queries, slow shards and pauses. The data nodes ran `1f87be0e`, and the coordinators `73073fc0`, which has the new admission. One cluster. The hosts stole 3% of the data machines' time, and 24% of the worst one's.

`erase-within-seconds` was 1,200, a third of the default, so that every node would pass within the two steps. Traffic began two minutes after the load, and the first step two minutes later, with 20 segments on the median node.

| at 10,000 a second, for 300 s | good | refused; partial; late | late by coordinators | median and p99, ms | nodes in a pass |
| --- | --- | --- | --- | --- | --- |
| First | 99.952% | 117; 1,229; 67 | 0.004% | 56, 151 | 66 |
| Second | 99.967% | 112; 799; 64 | 0.004% | 57, 149 | 100 |

**It is met in both.** Release 0.6 met it in two minutes of six, with no pass, on other hosts, so no single change can be credited. None of 6.7 million answers was wrong, and the canary checked 66,414. None was audited. Every miss has a cause: 53% were their coordinator's lateness, and nearly all the rest lacked a queued, slow or silent replica.

| | took | the limit | half had finished | 90% | the last |
| --- | --- | --- | --- | --- | --- |
| The load, by loader | 582 s | 330 s: its processor time, on all 400 cores | 575 s | 582 s | 582 s |
| A node's last pass of erasure, beside searches | | 135 s of one core | 307 s | 415 s | **615 s** |
| A query, in cores of the data machines | 28 ms, of which 21 search | | | | |

| cores of a data machine's 4 | load | 10,000 a second |
| --- | --- | --- |
| Searching | 0 | 2.06 |
| Indexing, merging, erasing and logging | 1.66 | 0.34 |
| The replica's loop | 0.24 | 0.14 |
| Other work, and the network's tunnel | 0.57 | 0.28 |
| Idle, waiting for the disk | 0.08 | 0.04 |
| Idle, waiting for work | 1.37 | 1.02 |
| Stolen | 0.08 | 0.12 |

**The slowest pass overran the 600 s that this setting gives it.** The default gives 1,800 s. A pass yields to searches for the first quarter of its time, so its length grows with the setting. The median node wrote 11 GB for erasure during the steps.

## With the coordinator's loop counted as a queue

**The question.** Nine in ten of the partial answers at 35,000 named a busy coordinator, and admission [now counts that loop](../a-full-loop.md). Does a sustained overload then leave the admitted searches complete, where the build before did not, on the same machines? And does 25,000 still hold with the heap's new table? One machine cannot say: its data nodes fill long before a coordinator's loop does.

One cluster, with TLS, slow shards and pauses, and no other fault. The data nodes ran `5f46fe4b`. The coordinators ran that, then the same with the earlier admission, and then the first again. Each step is 80 s in the first turn, which began about two minutes after the load, and 60 s in the others. No answer was wrong, and none was audited. No canary ran.

| admission | at 25,000: good | refused; partial; late | at 35,000: good | partial, of the admitted | late | writes refused |
| --- | --- | --- | --- | --- | --- | --- |
| New | **99.83%** | 859; 1,710; 846 | **80.9%** | 0.22% | 35,231 | 37,822 |
| Earlier | 99.91% | 11; 75; 1,299 | **82.3%** | **5.7%** | 633 | 7,644 |
| New | 99.92% | 640; 500; 82 | **82.5%** | 0.28% | 1,353 | 19,768 |

- **Partial answers fell twentyfold, and became refusals.** No more are good, so the limit is still about 29,000 a second, which the coordinators' single loops of searches set. The data machines could serve more.
- More refused searches mean more refused puts, by the rule that puts share in a flood.
- Nearly all of the first turn's late answers at 35,000, and the earlier admission's at 25,000, were at the one driver that also writes.
- **A cost at 25,000 is not ruled out.** The new admission refused 640 and 859 there, against 11. In its second turn nine in ten of the misses came within two seconds, so one unlucky pause would explain it too.
