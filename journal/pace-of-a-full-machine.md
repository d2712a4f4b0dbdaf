# Longer rounds on a full machine

[The beat](beat.md) has since replaced these rounds.

**The problem.** On a quiet machine of 32 cores, `f12fc68a` took 1.73 ms of CPU a query at 16,000 a second, and `f9b1651` 1.72. Half of it was not searching.
The clients' threads took 225 µs a query there, and 97 on a coordinator with a machine of its own and almost no writes. Each loop woke about a thousand times a second, for two or three requests,
and [found its code and data gone from the caches](cost-of-a-request.md). At 10,000 a second the median latency was 7 ms, of the 250 allowed.

## The options

`6f36ce91` read four paces from a file, so that one run could try each three times for 2 s, in an order that turned back on itself. 1M documents, 1,000 shards, 6 nodes, 12,000 *busy* queries a second with their writes.
Cells are µs of CPU a query, without merges and compilers, in the run of three whose total with no pace was the middle one. The last column has all three.

| change | search | clients | replica | coordinator's loop | control | the rest | all, in each run |
| --- | --- | --- | --- | --- | --- | --- | --- |
| None: ticks of 3.9 ms, rounds by the latency, five client threads a node | 657 | 268 | 124 | 98 | 54 | 157 | 1,358, 1,334, 1,386 |
| Ticks of 12 ms | 673 | 275 | 120 | 71 | 25 | 168 | 1,332, 1,239, 1,289 |
| Rounds of 8 ms in the HTTP server | 665 | 214 | 130 | 90 | 55 | 163 | 1,317, 1,200, 1,275 |
| Writes start every 10 ms | 643 | 275 | 120 | 93 | 55 | 151 | 1,336, 1,286, 1,330 |
| Every other loop rests, for rounds of 2 ms | 649 | 270 | 92 | 76 | 29 | 151 | 1,267, 1,187, 1,264 |
| Each node pinned to five cores | 659 | 255 | 130 | 99 | 56 | 166 | 1,365, 1,228, 1,315 |
| Ticks, rounds and writes | 626 | 203 | 107 | 61 | 22 | 151 | 1,171, 1,081, 1,102 |
| and the other loops | 678 | 215 | 90 | 64 | 22 | 150 | 1,219, 1,032, 1,105 |
| and pinned | 624 | 192 | 81 | 59 | 20 | 133 | 1,109, 955, 1,036 |
| Twice those paces, not pinned | 634 | 181 | 66 | 49 | 12 | 116 | 1,059, 965, 973 |
| Two client threads (`b28b5ed7`) | 575 | 211 | 121 | 88 | 55 | 150 | 1,339, 1,198, 1,180 |
| with ticks, rounds and writes | 586 | 155 | 98 | 54 | 23 | 143 | 1,118, 1,058, 976 |

## The choice

A node that holds data has a client thread for every four cores. Its rounds grow from an eighth of the median latency to 0.45 of it, and from 3 ms to at most 11, as the machine goes from 65% to 85% busy. Its ticks are no shorter than its rounds.

- **Not the writes' start, nor the other loops.** Beside longer rounds they save 2 to 3%, and a write would pay for them at each of its six hops.
- **Not pinning.** It saves about 6%, but a replica could not use the cores of one that is paused, which is when it needs them.
- **Why the machine's load.** A client that waits for each answer loses throughput to any pace while cores are idle. We first looked for a signal in the requests alone: the peak of those in flight, or the connections in use.
  A fixed number of clients that spread their requests over six nodes would push either one up with no end. The load falls as soon as the pace leaves cores idle, and takes the pace down with it.

**By itself the rule saves CPU, and has not raised goodput by a whole step.** [By turns with rounds held at an eighth](final-timings.md#what-limits-goodput), both met 18,000 and missed 21,000. These are the runs whose host was quiet.

| *unique* | longer rounds, one run | an eighth, two runs |
| --- | --- | --- |
| CPU for a query at 18,000, ms | 1.17 | 1.32, 1.28 |
| good at 24,000 | 97.0% | 86.8%, 88.9% |
| good at 14,000 with faults; the median, ms | 99.4%; 53 | 95.8%, 99.2%; 49, 39 |
| good at 16,000 with faults | 91.6% | 87.5%, 89.5% |

About a third of that difference in CPU is merges that fell in other steps. We had feared that the higher median would cost goodput under faults. It did not, so the rule stays.

**Wrong guess.** That the cost was in what a request does. No part of that profile is over a tenth of it, but for the system call that sends the answer.
