# The brief's test on one-core machines

The target is 25,000 queries and 6,000 writes a second on 300 machines, with slow shards and pauses. [Earlier runs](real-machines.md) held 6,000.

## Thirty machines

**The question.** With the table of young documents, a leaf on one core of a large machine completes 25,000 queries a second. One machine cannot show what the same leaf does on a machine of its own,
where its core also carries the network, compiles and collects. How much of that core is left when two replicas are paused and it gets the whole rate, and which misses are not for want of it?
Thirty leaves of 50,000 documents and 10 shards are the fewest among which two replicas are paused together often enough to count.
