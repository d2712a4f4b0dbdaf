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
