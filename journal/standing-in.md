# Spare the replicas that stand in for another

**The problem.** On the yardstick, searches missed in bursts of a second or two while the machines were a third idle. [The run under real faults](runs/release-0.6-under-real-faults.md) lost most to a slow disk, a cut between two racks and lost packets.

Unless it says otherwise, a figure here is the share of searches missed in the load model: the real askers, 27 leaves of 8 cores, 25,000 a second and slow shards. Each fault comes about once a second, which is far more often than in the benchmark. The same seeds give each row the same hosts and pauses, and one weak survivor can decide a mean.

## What the real bursts were

A later run named the replicas behind each miss, and sampled each machine. In nearly every burst one replica of a copyset was paused or dead, a second was behind or starved, and **the host took 30 to 70% of the last one's time.** A survivor has a job for every search, which needs four to six of its eight cores. So the cluster's idle third was in other copysets, and routing can only remove waste.

In two bursts the survivor had all its cores and was still full. Beside it was a replica that was behind, and over 50,000 hedges a second were refused.

## A replica that is behind

A disk with an fsync of 450 ms keeps its replica marked for as long as writes come, so each search there is declined after 45 ms. Those are the unproven shards. But it answers probes and has no queue. Askers took it for a fellow with room and hedged its busy fellow's work, which then went back to that fellow. Admission saw no queue either.

| 8 seeds of 4 s | a slow disk, and a fellow paused | two replicas marked that can prove themselves |
| --- | --- | --- |
| Before: any mark costs 180 ms | 4.51% | 0.004% |
| Any marked replica is no fellow | 3.51% | **0.46%** |
| And it is never asked | 3.46% | |
| Only one that has declined within a second is no fellow, and any other costs 76 ms. Kept. | 3.18% | 0 |

One seed's survivor is far too weak, and misses 18 to 20% in every row. The other seven went from 2.44 to 1.07%.

**Not built: searching a change before it is durable.** A slow disk would then cost searches nothing. But catching up relies on the index holding nothing that the log lacks, and a flush would break that.

## Two starved replicas

With the third paused, each fell silent for 20 ms now and then, and its work went to the other. A wait that stalls have caused counted as no wait, so a quarter of the work was done twice.

| both lose 53% of their time; 8 seeds of 2 s | missed |
| --- | --- |
| Before | 5.12% |
| A fellow's wait counts, whatever causes it | 4.15% |
| And twice the grace for a silent leaf; or 25 ms at least | 4.14%; 4.06% |
| In place of all that, 25 ms of grace and no hedges of whole jobs | 4.39% |
| The wait counts, and other copysets avoid a stand-in that is late. Kept. | 2.92% |
| They avoid it even if it is not late | 3.05% |

The same took two paused replicas from 2.98 to 2.69%, and a dead rack with a pause from 2.10 to 1.79%. Counting every wait for hedges failed two cases of `DeadlineUnderFaultsTest`, so hedges count it only while a replica is away. In that final form, the first three seeds of `STARVED_PAIR` and the five others of twelve that had missed most went from 9.6 to 7.1%.

## Longer rests

A leaf that is behind gets its messages further apart, since they take a small leaf's time.

| two replicas paused | before | every rest doubled | only a stand-in's. Kept. |
| --- | --- | --- | --- |
| 453 leaves of one core at 12,000; 4 seeds | 1.34% | 0.56% | 0.93% |
| 225 of two at 12,000; 4 seeds | 0.017% | 0.027% | |
| At 16,000; 12 seeds | 1.89% | 1.69% | 1.43% |
| At 18,000; 8 seeds | 2.45% | 1.77% | 2.39% |

The gains are within the seeds' spread. Doubling every rest made 0.7% of a flood's admitted searches partial, where `OverloadTest` allows 0.5%. No rest is now longer than 50 ms, which the second column and the third did not yet have.

`PeakStudy` charged each leaf a tenth of its time for writes, three times what the 453 machines had. It now charges for the writes that a leaf gets.

## Cuts and lost packets

**Wrong guess: that a cut stalls some protocol.** Six real processes in three racks served 200 searches a second through a cut of 9 s between two racks. The earlier release missed 9 in two such runs, and the p99 of its writes stayed under 300 ms in every second. The first second's 15,000 misses and the writes of 5.5 s were not reproduced. On the yardstick, after the first change above, a cut's first second missed 14 searches and its end 25. Later seconds missed thousands, where the missing shards' replicas were starved.

A cut does keep both racks' replicas marked, and askers shunned all six. At 30,000 a second that cost 0.9 and 0.5% in two seeds of the model, and now costs nothing.

The loss of a packet that no other follows, as an answer's last, shows only by TCP's timeout of 200 ms. Sockets now lower that to 50 ms, which is just above a delayed acknowledgement. Those six processes ran once on each build while one rack lost 2% of what it sent:

| | searches missed | slowest search, ms | p99 of writes, ms |
| --- | --- | --- | --- |
| Before | 0 | 172 | 155, and over 220 in 9 seconds of 25 |
| After | 0 | 122 | 88 |

At that rate the client's hedges hid the loss from searches. The same processes showed the slow disk's unproven shards and refused hedges at 600 a second, but on a host too busy to compare builds.

## What stands in the way

A copyset that has lost two replicas needs its third at most of its strength. Only a cheaper job, a fourth replica or steadier hosts would help further. In the model, 100 leaves of 4 cores with large shards and three copysets missed nothing at 10,000 a second with two replicas paused each second, so it does not explain what the real ones missed.
