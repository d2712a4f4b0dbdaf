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
