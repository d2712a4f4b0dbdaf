# The yardstick

27 data machines of 8 cores in 9 racks, 10 coordinators of 4, 3 controllers of 2 and 5 drivers of 6. 20 million standard documents in 1,000 shards, heaps of 6 GB on the data nodes, and the *unique* mix with 24 writes for 100 queries, through `perf/scripts/many-hosts`.

## What fills first

**The question.** At 25,000 a second under faults, nine misses in ten are refusals while the data machines are a third idle. Our model of the askers gives the same if each data node's one replica loop is full, and also if a paused node's two fellows lack cores. The cures differ: a thinner loop, or more copysets.
On one machine, six nodes share their cores and ask themselves, so neither can show. Which thread is full, and do three copysets a node help?
