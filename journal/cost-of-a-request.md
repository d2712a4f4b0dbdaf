# What a query costs its coordinator

At `509da8f` a query took about 250 µs of the HTTP threads, its share of the writes included, and 75 of the coordinator's loop: a sixth of the servers' time.
Every figure here is from a machine that other work kept at a load of 50 to 100, where one build's cost moved by half within a minute. So builds ran side by side, or by turns in one process.

## The roofline

| what a search needs | µs |
| --- | --- |
| `writev`, which on loopback also delivers the packet and wakes the client | 22 |
| `recv`, `TCP_INFO` and a share of `epoll` | 12 to 20 |
| Reading 200 bytes and writing 2,500, at a few cycles a byte | 5 |

That is about 45 µs, or 55 with the writes. `ServerBenchmark` already ran a whole search in under 50, so the instructions were not the problem.
**The code is cold each time.** On a node, searches run between any two requests, and evict it. The profile is flat and 95% compiled by C2, and one look-up in a small map was charged 4 µs.
So the cost follows how much code and data a request touches, and how many requests share one visit.

## Touching less

Two clusters on the same four cores, at 800 *busy* queries a second through one coordinator each. The parts are from one profile of 25 s.

| part | before, µs | after | how |
| --- | --- | --- | --- |
| Lucene's rewrite | 27 | 6 | `PlainRewrite` flattens a query that repeats no leaf. Any other still goes through Lucene. |
| The rest of parsing | 64 | 49 | Query strings' clauses stay our own inside Lucene's parsers. A text is analyzed once for all fields. No streams, and no patterns for plain dates and boosts. |
| Rendering | 22 | 11 | A hit's source is copied into the generator's buffer, which was flushed for each. |
| The request's head | 12 | 8 | Routes by length, and no `split`. |
| Statistics and floors, on the loop | 30 | 20 | A query is hashed once, and one whose terms are all known builds no further sets. |
| Finding common words | 10 | 11 | A hash table for a binary search. **No gain** with 60,000 documents. The search had been 9 µs with 100,000, and grows with the table. |
| Waking the loop | 3 | 4 | `ArrivalQueue`. **No gain** at under one query a tick, and it was not timed above that. |
| The HTTP threads, three times 8 s | 235, 241, 248 | 188, 197, 193 | |
| The loop | 102, 101, 113 | 97, 97, 102 | |
| The driver's client threads | 146, 140, 144 | 121, 130, 125 | It keeps a digest of each title that it has checked. |

The old and the new parser gave the same query, but for the order of clauses, or the same error for 200,000 random requests. Lucene's own order differs between processes.

## Sharing a visit

A loop that rests between rounds serves several requests in each, and nobody has to wake it. One process, 770 requests a second to each thread, four turns of 4 s at each spacing.
The driver's threads rested too. Each cell is the HTTP threads' time over the search threads', which corrects for the machine.

| rounds at least | requests in a round | four turns | mean gain |
| --- | --- | --- | --- |
| as they come | 1 | 1.99, 2.11, 2.69, 2.59 | |
| 3 ms apart | 2.3 | 1.56, 1.66, 2.03, 2.02 | 22% |
| 6 ms | 4.6 | 1.63, 1.53, 1.82, 1.84 | 27% |
| 12 ms | 9 | 1.33, 1.56, 1.53, 1.44 | 37% |

On full cores, where requests queue anyway, 2 ms gained 10% and 4 ms 14%.
A fixed spacing would slow a client that waits for each answer several times over. `RoundPacer` takes an eighth of the median latency, up to 3 ms, and only with about twelve requests under way. That rule was not timed apart from the fixed spacings.

The driver's client threads gained a fifth in the same way. We left that out, since a library should not add to its caller's latency.

Together the HTTP threads take about 0.6 of what they did. **A third was the aim, and is missed.** What is left is spread over Netty's codec, Jackson's tree and Lucene's parsers, at 10 to 20 µs each, and would need our own of all three.

## A floor for small clusters

With two leaves, one could rank first and give its 20th score to the other. On 400,000 documents, a node's own 20th score as the floor took ranking from 287 µs to 220, in one run.
The familiar 160 against 71 is for its *best* score, which no exact floor reaches. So one leaf of two would save 23%, on the 60% of queries that are no repeats: 7% of ranking and about 3% of all, for a second round. Not built.

## Wrong guesses

- **The code had not been compiled yet.** It had.
- **Resting gains nothing.** The first trial ran on full cores, beside three compilers.
