# A tenth of the archive

The target is 200 million documents in 100 shards of 3, on about 100 machines of 4 cores, at 12,000 queries a second with slow shards and pauses.

## The rehearsal

**The question.** Each machine is to hold 6 million documents in 16 GB of memory and under 30 GB of disk. Nine such nodes need more cores, memory and disk than our one machine has.
Do they fit through a load and its merges, how long does the load take, and what does a search cost them? The answers decide how many machines the tenth needs, and how its shards are placed.
Three copysets are the fewest in which a pilot's floor comes from other machines.
