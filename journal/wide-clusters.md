# Why more machines gave less goodput

The first run on 300 one-core machines held 2,000 queries a second, against 7,000 on 99, with the nodes
60% idle. A query waits for the slowest of about 130 nodes, so anything that stalls one node in a hundred
stalls nearly every query. The figures are single runs on virtual machines, and the causes were
fixed together, so we cannot say what each was worth.

| cause | how we knew | remedy |
| --- | --- | --- |
| On one core, compiling, folding and collecting held off the threads that answer pings. | Hundreds of declarations of silence in a bad second, and each thread's share of the core. | Long work runs at a lower priority, and collections are shorter. |
| Admission took the time of two rounds through relays for a queue. | Nearly all misses were refusals, from idle nodes. | [shedding.md](shedding.md) |
| The router covered the shards in a fixed order, so the same nodes always had the most to offer. | Some copysets were saturated while most nodes were 40% busy. | A random order. |
| Hedges went to replicas that were as busy as the late one. | All three replicas of one copyset filled within a second. | No hedge to a late replica. With the row above, 13,000 a second went from 38% complete to 86-91%. |
| The driver's first reading of `/metrics` opened 300 links and ran cold code on every node. | Only a step's first second was bad. | It reads them during the warm-up too. |

After these, 300 machines held 10,000.

**A wrong guess.** Neighbouring machines were replicas of the unanswered shards, so we suspected a shared
host, and drew the racks again to keep neighbours together. It did not help.

## A small model of 1,000 machines

With 1,000 shards on 1,000 machines, a node holds three shards and sees a third of the queries. So do 96
nodes with 96 shards, at a tenth of the price. We gave them 20,000 documents a shard, forced relays on, and
used three coordinators (commit `682b779`, steps of 8 s).

| queries a second | one copyset a node: complete in time | mean busy | two copysets | mean busy |
| --- | --- | --- | --- | --- |
| 8,000 | 100% | 34% | 100% | 38% |
| 11,000 | 100% | 39% | 84.1% | 45% |
| 14,000 | 95.1% | 44% | 79.7% | 48% |
| 18,000 | 70.4% | 53% | | |

Searching was only 14% of a core at 14,000, or 30 µs a query. The tunnel and the kernel took about 17%.
The limit was the busiest nodes, all of them relays. From about 70% busy their hosts withheld 10 to 20% of the
time, and the compiler still took another 10 to 17%. Only a quarter of the nodes relay for three
coordinators, so more coordinators should even that out. We have not measured it.

The model leaves out the wait for the slowest of 333 leaves, so it is an upper bound for these machines.
Two copysets stay the default, for the reason in [placement.md](placement.md).

## The run on 915 machines, and how we lost it

900 data nodes, 10 coordinators and 5 controllers formed a cluster and loaded 20 million documents in a
minute. The drivers then would not start: our script had saved their ledgers under another name than it
read them by. The rehearsal on one machine had missed it, because there the variable in that name was
exported. And to save machine time we had queued the release of the machines behind the run, with no
check between. So no query load was ever offered, and there was no allowance left for another try.

Starting the machines was three quarters of the cost. A check before the release would have cost a fiftieth.

## What ran instead

27 machines of 6 cores held the target's rate on the same 20 million documents, with a sixth of the cores. At this size
a leaf's fixed cost for each query matters more than its postings, so a few large nodes should beat many small ones.

The overload row of that run hung all three drivers. Each could open 49,000 connections, and one could not even save its ledger, so we take it that they ran out of files.
Netty reports a socket that cannot be made on a thread of its own, where the client then changed its queue of waiting
requests. Our local runs had at most six coordinators, and never reached the limit.

## The figures published with b975c48

They are for the narrow workload, in steps of 8 or 10 s. `git show 85e9080:docs/performance-faults.md` has the whole page, and [real-machines.md](real-machines.md) the runs that followed.

| data nodes | documents | goodput | lowest rate missed |
| --- | --- | --- | --- |
| 96 of 1 core | 1 million | 9,000 | 12,000 |
| 300 of 1 core, with relays | 1 million | 10,000 | 13,000 |
| 27 of 6 cores | 20 million | 25,000 | 30,000 |
| 3 of 2 cores, with three shards of 2 million | 6 million | 8,380 | 8,860 |

The last row gave a projection of 6,000 cores and 13 TB of memory for 2 billion documents.
