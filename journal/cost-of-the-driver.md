# What a query costs the driver

On one machine goodput is bound by CPU, and at 21,000 queries a second `bench` took 2.5 of 32 cores. In a profile at a like rate, with slow shards, 65% of that was the clients' threads, 19% the pacer and 9% drawing queries.
Sleeping and waking were a fifth of the whole, sockets a tenth, and Netty's HTTP codec and aggregator about 12%.

**Method.** Builds ran side by side on the same two cores of a busy machine, against `bench canned`, at 2,000 or 3,000 queries a second each with the standard writes. Each figure is µs of the clients' threads for a query, in one of three spans of 9 s.
So low a rate wakes a thread for almost every answer, and only the ratios count. Canned hits are spread evenly over 300,000 documents of which none is written, which flatters the first row.

| change | before | after | gain |
| --- | --- | --- | --- |
| Checks miss the cache less. A bit tells that a document was never written, and an answer's 20 title digests are read in one loop. | 107, 99, 118 | 99, 92, 106 | 8% |
| A request is one buffer, whose head is mostly written once for each coordinator | 121, 123, 130 | 113, 116, 122 | 6% |
| An answer in one piece is copied once, with no aggregator | 113, 116, 122 | 110, 111, 117 | 3% |

The checks were two dependent misses for each hit, in tables of 16 MB and more. ZGC's heap gets no huge pages unless the kernel gives them to shared memory, which probably makes each miss dearer.

## Together

| at 3,000 a second, µs a query | clients' threads, before and after | whole driver but the compiler |
| --- | --- | --- |
| the old build started first | 85, 77 | 120, 118 |
| the new build started first | 83, 62 | 123, 95 |

The process that starts second pays more, its pacer included, whichever build it is. The first row alone looked like a slower pacer. Over both orders the clients' threads take **0.83** of what they did, and the driver **0.87**.
The single changes above ran in one order only, with the old build first.

Alone on one core at 7,000 a second, by turns, the old build took 85 µs and the new one 76 to 84. In an earlier pair, both fell seconds behind.
So 50,000 a second would take about four cores. That is arithmetic, and was not run.

## Not kept

| option | whole driver, against 150, 153 and 164 µs |
| --- | --- |
| Compact object headers, and no leak detection in Netty | 148, 150, 161 |
| Shenandoah with huge pages | 150, 150, 155. The clients' threads gain 6%, and the collector takes most of it. |

What is left is mostly waking, sockets, Jackson and generating a document for each query. Longer ticks would save wake-ups, but add to the latency that is measured. Fewer client threads were not tried.

## The coordinator's side

Two coordinators of one cluster, one of each build, shared 700 *unique* queries a second. Three profiles of 20 s of their HTTP threads:

| | before | after |
| --- | --- | --- |
| Finding the route, which now passes over most by a hash of their first name | 3.4, 3.4, 3.6% | 1.9, 1.6, 1.8% |
| Checking the paths of `_source`, now without a stream | 2.1, 2.0, 2.2% | 0.1% at most |
| The threads' seconds of CPU | 2.75, 2.71, 2.53 | 2.66, 2.63, 2.47 |

That is 3%. The rest is as flat as [it was](cost-of-a-request.md). The handler of a plain put is under 4% of these threads, and was left alone.
