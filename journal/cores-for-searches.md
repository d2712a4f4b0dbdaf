# A core for each search thread

On [the yardstick](runs/yardstick.md) a data node had 1.1 of its 8 cores idle while a fifth of the searches were refused. Meanwhile its search threads waited for a core for two seconds in every second.
Linux had queued them on busy cores beside idle ones. A guest kernel avoids waking an idle virtual core, which its host may have given away, and the kernels that we ran on are also set to pack work onto few cores. **So the gain may be far smaller on other machines.**

## Options

A small C program had four workers on four cores, woken as `SearchScheduler` wakes them. Batches of 20 jobs of 0.3 ms came at random, from a thread that worked 0.8 ms on each batch. Cells are a job's median and p99 in ms, in two runs of 4 s by turns.

| | 70% busy | 50% busy |
| --- | --- | --- |
| Left to Linux | 8.6, 65; 3.8, 21 | 2.5, 11; 1.7, 8.1 |
| **Each on its own core** | 2.2, 10; 2.2, 10 | 1.7, 5.8; 1.5, 5.4 |
| On its own core only while it sleeps | 2.3, 10; 2.4, 20 | 1.6, 5.6; 1.6, 5.8 |

The last would let a thread leave a core that something else has taken, for two system calls at each sleep. It was no better, so the simpler one stays.

## A real node

Three nodes with 200,000 documents and the driver shared four cores, and one node got 4,200 queries a second, which is too many. Its four search threads were confined and freed by turns, for 10 s each.

| turn | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Seconds that they ran and waited: free | 2.8, 16.0 | 3.1, 17.6 | 4.2, 13.6 | 4.5, 13.8 |
| confined | 6.2, 6.0 | 6.2, 7.9 | 7.5, 3.8 | 5.2, 5.0 |
| The median, ms: free | 110 | 106 | 58 | 53 |
| confined | 63 | 65 | 46 | 67 |
| Misses: free | 6,309 | 7,479 | 771 | 2,099 |
| confined | 5,335 | 4,423 | 473 | 3,930 |

Other work on those cores varied, and was heaviest in the last turn.

## Spare threads

The yardstick's profile had 24 search threads on a node of 8 cores, and the spare ones did 70% of the work, though reads of the disk were 5 samples in 44,000. One burst of reads had started them, and they never idled long enough to end.
A thread that had been woken counted for nothing until it ran, so while it waited for a core the next was woken too. A spare now works only while some thread waits for the disk. That was not timed by itself.

## Who is left free

A node under a quota, or of `cluster up`, may run on more cores than it counts, and cannot know which of them others use. Its threads stay free. So do the loops, which outrank a search on any core.
