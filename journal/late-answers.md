# Whose late answers they were

On [the yardstick](runs/yardstick.md) 0.04% of the answers came after 250 ms, and the driver blamed 1,569 of the 1,713 on a coordinator. The aim is under 0.01%. Only 314 were complete, so most were partial or refusals.

## The suspects

These are the coordinators' own metrics in a later run of 25 s at 25,000 queries a second, with slow shards and pauses.

| suspect | evidence | verdict |
| --- | --- | --- |
| Collections | 46 pauses on ten coordinators, of 14 ms on average. Their longest averaged 28. | No: the margin is 50 ms. |
| A full loop of searches | It took 75% of a core, and its timers ran 2.6 ms late on average. Outside pauses 99.9% were within 20 ms. | No, though it costs latency. |
| A margin that ignores the loop's lag | 8 of 530,729 answers with a 200 were late by their coordinator's clock, all after a pause. | No. |
| A paused coordinator | Each pause strands the 200 searches under way, which is 0.17% of all. | **Yes, through the client.** |

The client hedges a stranded search about 50 ms into the pause, and the second coordinator gets only what is left of the deadline. Where the median is 87 ms, that is often too little, and it refuses.
The client held that refusal back, in case the first coordinator was merely slow. Only then did it probe that one, and it waited twice the median for the probe.

## The change

The probe now goes beside the hedge, if the coordinator owes four answers. Once a refusal is in hand, the probe gets three round trips, or 50 ms. A hedge also counts its wait for a connection in the time that it has spent.

`SimulatedReads.nearTheLimit` has ten coordinators that keep the deadline, one of which pauses for 400 ms in every 2 s. That strands 2.6 times as many searches as the standard pauses do.

| late answers in 100,000, at a median of | 50 ms | 70 | 87 |
| --- | --- | --- | --- |
| Before | 0 | 11 | 65 |
| After | 0 | 0 | 3 |

**They are still misses:** 94 refusals at 87 ms, against 96. So pauses of coordinators take a third of goodput's 0.1% there, and none at a median of 50. Only a lower median cures that.

On the yardstick, 180 s of `118270a8` at 25,000 a second with slow shards and pauses then had 473 late answers in 4.5 million: 398 blamed on a coordinator, and 75 on a driver's stalls. **That is 0.0105%, just over the aim.** The other four rows of faults had none.
That build has other changes too, and its median was 82 ms. About half of those answers were complete. By reading, they are hedges that began with under 25 ms left, which get a whole new timeout.

| not built | why |
| --- | --- |
| Fail a search in the client at the deadline | A distant or cold client would get errors in place of answers. |
| Probe beside every hedge | A lone slow search would cost a further request. |
| Tell silence sooner | A client thread gets 125 answers a second from a coordinator, so gaps of 30 ms come by chance. |

One run on one machine had [8,126 late answers](runs/one-machine-with-the-beat.md) that were complete. Two pauses strand too few for that, and its cause is still unknown. The driver notices a stall of its whole process, but blames one of a client thread on the coordinator.
