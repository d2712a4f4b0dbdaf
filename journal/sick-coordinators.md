# Sick coordinators, and silence that is the cluster's

**The problem.** After [the window's slack](riding-out-a-pause.md), the yardstick still missed 0.29% with slow shards and pauses. Its coordinators' own counters and the drivers' hedges showed two causes that no simulation had, since both lie between the client and the coordinators.

- **Two coordinators of ten made 65% of the partial answers and 87% of the refusals.** Their hosts starved them. They still got over half of a fair share, since the Java client sends to whichever owes fewer answers [and refusals](starved-askers.md), and their median was only half again as long.
- **Drivers that only searched hedged 4.5% of their reads,** and the one that also wrote 1.2%. A coordinator's searches share a beat and a cover, so one stalled data node holds up all of them. After 50 ms the client took that for a pause, and sent them all again, just when the cluster was short. Writes kept a coordinator audible to the other driver.

## Weighing a coordinator

`SimulatedReads` runs the real client on simulated time, with 100,000 searches. In the first column two coordinators of ten take 1.8 times as long over every search. In the second they take twice as long over 30% of them, which is nearer to what starved machines do.

| the reads that a coordinator owes weigh more if | missed | missed |
| --- | --- | --- |
| Never, as before | 213 | 173 |
| Its median is over the mean of all | 62 | 188 |
| Its share of refused and slow reads is over that of all. Kept. | not run | 41 |

**Wrong guess: that the median would find a sick coordinator.** It is in the commit "Hedge an old read though its coordinator has answered a probe, and keep the paces apart". On the yardstick a coordinator that lost half of its time still got 30% of a fair share with it, and missed 5% of that. Its median was a fifth longer.

A read counts only if its caller still waited for it, so a pause whose reads were hedged counts for nothing. The share is compared with that of all coordinators, so trouble in the data nodes moves no load.

## Probing before hedging

A coordinator that is halfway to silence now gets a probe. If it answers, its younger reads wait as long again.

| | hedges, when one coordinator's searches are held up for 55 ms ten times a second | late, when one answers only probes |
| --- | --- | --- |
| Before | 4.7% | under 5 |
| An answer excuses all its reads | not run | 13 |
| Only those under 120 ms old. Kept. | 1.0% | under 5 |

## Connections

In one run a single driver had 4,000 late answers in two seconds, with no stolen time, while its processor time rose by half. We thought that its thread had fallen behind, and then opened a connection for each request, as [once happened with TLS](client-hedging.md#a-storm-of-handshakes). So a pool now opens at most 32 plain connections at once.

**That was probably a wrong guess.** The stall came back with the bound, when [the driver's ledger doubled its table](runs/where-the-time-goes.md#with-slack-and-a-client-that-spares-sick-coordinators). The bound has shown no gain by itself. It also made requests queue for a host that drops packets, so those that wait now fail together with the first connection.

That bound at first cost writes. Those that waited for a host which drops packets went elsewhere only 32 every two seconds, or 8 with TLS, so a burst of a thousand outlasted its 30 s. Now all that wait fail unsent with the first connection that cannot be opened, unless the host has shown life meanwhile (`ConnectionPoolTest`).

## On the yardstick

One cluster, with the same timetable of pauses, 180 s each at 25,000 and 6,000 a second, in this order. Every answer was checked, and none was audited. The hosts' stolen time was 2 to 3% of the data machines' and 3 to 6% of the coordinators', but it fell on other machines in each run. So the runs differ by more than their builds.

| | good | refused; partial; late | median, ms | hedges of a driver that only searches |
| --- | --- | --- | --- | --- |
| The slack and the ticks | 99.71% | 3,912; 8,055; 1,108 | 74 | 4.5% |
| The coordinators of `43dd70f5`, without them | 99.43% | 11,183; 12,927; 1,414 | 90 | |
| With them, a longer first turn for paragraphs, weights by the median, and probes that excuse all | 99.76% | 1,459; 2,309; 7,195 | 67 | 1.2% |
| The same, with probes that excuse only young reads | 99.78% | 4,708; 4,537; 794 | 75 | 2.0% |

In the third run 6,500 of the late answers were at two drivers, in five seconds. In the fourth a coordinator lost half of its time, and three data machines in turn nearly half.
