# An overloaded leaf runs its stale searches last

**Problem.** When two replicas of a copyset are paused, the third gets the whole rate. It took searches in order of arrival, so once its queue was as long as
the deadline, it finished each just too late. In `perf/scripts/leaf`, `f9b1651` completed 15 to 41% of 25,000 a second on a core that could do about 15,000.

**Choice.** A search that reaches the head of the queue with under a quarter of the time that it came with is *stale*. It runs only when no other waits, the newest first,
and is dropped when its time is over. So the queue is never older than three quarters of a deadline, and nothing is refused that could have been done.

One real leaf on one core of a busy machine, which took 85 to 110 µs a query at 8,300 a second. Two steps of 8 s each, not by turns:

| complete, of 35,000 a second | |
| --- | --- |
| in order of arrival | 4.9% and 1.5% |
| stale ones last | 15.2% and 12.9% |

That is about what the core had left. Taking in 35,000 queries cost a third of it, and their pilots, which pass the queue, an estimated sixth.
`ArrivalQueueTest` shows, in simulated time, that every turn then goes to a search that is in time, and that so is each search that arrives after the burst.

| option | why not |
| --- | --- |
| Decline what is stale | After a pause, a leaf with nothing else to do would refuse work that it could finish, and its askers would avoid it for half a second. |
| Newest first once the queue is long | A burst that the leaf could just have worked off would lose its oldest searches. |
| A fixed margin, such as 20 ms | A search with a short timeout would be stale on arrival. |

The last two were not built. **Still open:** an overloaded leaf decodes every query that it will drop, and still gets its share of pilots from an asker that knows no other replica.
