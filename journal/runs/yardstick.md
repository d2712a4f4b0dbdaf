# The yardstick

27 data machines of 8 cores in 9 racks, 10 coordinators of 4, 3 controllers of 2 and 5 drivers of 6. 20 million standard documents in 1,000 shards, heaps of 6 GB on the data nodes, and the *unique* mix with 24 writes for 100 queries, through `perf/scripts/many-hosts`.

## What fills first

**The question.** At 25,000 a second under faults, nine misses in ten are refusals while the data machines are a third idle. Our model of the askers gives the same if each data node's one replica loop is full, and also if a paused node's two fellows lack cores. The cures differ: a thinner loop, or more copysets.
On one machine, six nodes share their cores and ask themselves, so neither can show. Which thread is full, and do three copysets a node help?

`1ab0d435`, whose query path is that of `622e13dd`, with slow shards and pauses. Each cell is one step of 25 s: the share that was good, the median in ms, and the data machines' busy and stolen time. Answers were checked, and not audited.
**The hosts were far busier than in earlier runs,** and took up to 60% of several data machines and coordinators.

| queries a second | one copyset a node | three |
| --- | --- | --- |
| 16,000 | 75.0%, 88; 45% busy, 17% stolen | 90.7%, 95; 58% busy, 12% stolen |
| 20,000 | 60.7%, 80 | 94.3%, 107 |
| 25,000 | 52.0%, 70; 46% busy, 21% stolen. Then 70.8%, 87 | 76.0%, 112; 71% busy, 8% stolen |

- **Wrong guess: the replica loop.** It took 28% of a core with one copyset and 36% with three, and never over 44%. The weakest copyset sets the rate: with one, the cluster refused a quarter of 16,000 while half idle.
- **Three copysets cost an eighth more search time for each query,** 6.0 to 6.3 ms against 5.4 to 5.6. They became the default. The second load met quieter hosts, so the gain is overstated.
- With three at 25,000, two in three partial answers lacked only slow shards, mostly at the busiest coordinators. A complete one spent 13 ms waiting to start, 16 in its pilot and 76 in ranking. Only 4% surveyed.
- A coordinator's loop of searches took half a core, and up to 69%.
- **The load went at the pace of one starved replica,** whose host took half of its time: 120,000 documents a second, with the others 35% busy.

Three rows of nodes, each of which holds every shard once, would let a query reach 9 nodes with three copysets. By a count on random layouts it reaches 13.2, or 11.0 if the router prefers the node with most groups still unassigned. A job takes about 75 µs and 43 more for each group, so rows would save a further 7% at most, and only on equal machines. They were not built.

## With the new query path

**The question.** On one machine the beat, the table of all words, short lists, one window and the new merges each gained. Do they carry the yardstick to 25,000 under faults, and if not, what fills now? And is a pilot better than short lists where a leaf has 2 million documents?

`aefeff6e`, on other machines, with three copysets, slow shards and pauses. The steps of 25 s ran in this order, and the first began 60 s after the load. The hosts again took over half of several data machines' time. Answers were checked, and not audited.

| queries a second | good | median, ms | refused; partial; late | write p99, ms | data machines busy; stolen |
| --- | --- | --- | --- | --- | --- |
| 16,000 | 96.3% | 82 | 13,261; 1,540; 31 | 207 | 60%; 12% |
| 20,000 | 89.1% | 105 | 50,637; 3,079; 581 | 291 | |
| 25,000 | 78.9% | 113 | 127,471; 4,240; 63 | 180 | 66%; 14% |
| 20,000 | 81.8% | 110 | 86,583; 4,237; 10 | 212 | 56%; 22% |
| 16,000 | 96.7% | 91 | 10,348; 2,690; 153 | 215 | 56%; 18% |
| 12,800, with a pilot | 99.4% | 71 | 435; 1,119; 215 | 233 | |
| 16,000, with a pilot | 88.5% | 99 | 41,392; 4,577; 38 | 193 | 51%; 19% |

The last two were meant to be 16,000 and 20,000. One driver of the five did not start, and we kept no log of why.

- **No rate was met, and nothing was gained in search time:** 5.8 to 6.1 ms a query, as before. That is over twice what the same jobs take on our own machine. A miss of the cache took 180 to 280 ns, with huge pages.
- **The refusals are real.** At 20,000, searches, upkeep and the network's tunnels need about nine tenths of the time that the hosts leave. On such hosts 25,000 needs about 3.5 ms a query.
- Partial answers at 25,000 fell from 6.5% to 0.7%, and no query surveyed.
- The pilot cost as much search time as short lists, within the noise, and its steps were no better.
- Seven minutes after the load a node had three large segments, one for each copyset, and 5 to 16 small ones. A starved node had 54 after three minutes.
- The load took 208 s, again at the pace of the most starved replica.

## Fewer jobs, and one large segment or three

**The question.** The router now asks about 13.5 nodes in place of 19, so most jobs have two or three copysets. That saves a job's fixed cost only if they share a segment, and each now has its own. What does a query cost either way, with the real mix of jobs, hedges and merges, and does the better one meet a rate?

`bd8be020`, and the same with the store told that all its shards are one copyset. Both ran on one set of machines, each after a load of its own, with slow shards and pauses. Some of those machines lacked AVX-512. The hosts took 2 to 5% of the data machines' time, and up to 45% of one's.
Cells are steps of 25 s in this order, from 60 s after the load: the share that was good, and the median in ms.

| queries a second | one large segment | one for each copyset |
| --- | --- | --- |
| 16,000 | 95.0%, 90 | 94.3%, 82 |
| 20,000 | 79.7%, 114 | 99.53%, 62 |
| 25,000 | 66.5%, 97 | 97.85%, 98 |
| 25,000 | 71.0%, 109 | 99.88%, 83 |
| Search time a query in the last, ms | 7.4 | 5.8 |

**Wrong guess: that three segments had cancelled the other gains.** They win. The single one was still being merged on two of four nodes that we looked at, three minutes after the load, and that first load met somewhat busier hosts. So this does not show which is better once both have settled.

With a segment for each copyset, 22,000 a second for 60 s were then 99.71% good, and the five rows of `bench faults` followed at 25,000. Of 9.7 million answers none was wrong, and 56 were audited against exhaustive search.

| row | seconds | good | median, ms | refused; partial; late | writes | data machines busy |
| --- | --- | --- | --- | --- | --- | --- |
| Slow shards and pauses | 180 | **98.79%** | 87 | 48,135; 6,039; 314 | p99 123 ms; 739 refused | 90% |
| A rack stopped | 30 | 99.998% | 38 | 0; 9; 0 | **2,547 refused,** and 9 unknown | |
| A rack behind | 42 | 99.998% | 37 | 1; 15; 0 | p99 123 ms | |
| Stalls and cuts | 60 | 99.999% | 32 | 0; 2; 0 | p99 144 ms | |
| Two replicas killed | 60 | **84.1%** | 86 | 231,641; 7,176; 0 | 53,360 refused | 65%, and 94% at the busiest |

- In the first row 1,713 answers of any kind came after the deadline, which is 0.04%: 1,569 by a coordinator, and 144 by a driver's own stalls. Its misses came in bursts of a second or two, so the machines lack the slack for a pause.
- **Two killed replicas leave one machine at 94% and the rest at about 65%.** We take it for the survivor, which must serve all of one copyset. By reading, the router does not take its other two copysets from it, and the window then refuses for the whole cluster.
- With the rack stopped, the busiest second had a tenth more shard searches. Why writes were refused is not known.
- A query costs 5.8 ms of search at every stage of this work, on three sets of machines that cannot be compared. No run had an earlier build beside it, so **the gain over `622e13dd` is not measured.** That release had 90.9% at 25,000, on other machines.

**What is next.** A search has about nine hedges, each of which pays a job's fixed cost. And routing must move work off a node that is the only one left for a copyset.
