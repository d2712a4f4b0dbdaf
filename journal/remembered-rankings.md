# Remembering the rankings of repeated queries

**Problem.** Four queries in ten of the *busy* mix are repeats, and each was ranked in full. Only the coordinator that had answered it before gave it a floor, which saves a quarter.

**Decision.** A node remembers a few more hits than were asked for, with the segments and shards that it searched and a bound on all their other documents ([the manual](../docs/internals/searching.md#repeated-queries)).

## Why not a cache of answers

A key of the query, the statistics, the floor and the shards would hardly ever match. With slow shards two jobs of 500 shards have the same ones less than once in 10,000.
Each coordinator measured its own totals every 2 s, and a floor comes only from the one coordinator in six that has seen the query. So those three are kept beside the ranking, and compared.

## Figures

One process, by turns, on a real node's segments: 500,000 documents in 500 shards, seven segments and a write buffer. Each of 6,000 queries lacks five random shards. There are no writes, and 38% of *busy* are repeats.
Every id and score was equal. The machine was busy, so only ratios compare.

| µs a query | without | with | ratio |
| --- | --- | --- | --- |
| *busy*, the same statistics | 225 | 146 | 0.65 |
| *busy*, totals that differ by up to 0.01% each time | 220 | 184 | 0.84 |
| *unique*, with a SHA-256 of every query | 198 | 203 | 1.025 |
| 24 hits in place of 20, which is what a first arrival pays | 198 | 205 | 1.035 |
| Only a threshold: a floor at the true 10th hit, for nothing | 198 | 149 | 0.76 for each repeat, so 0.91 of *busy* |

With other statistics a quarter of the repeats are ranked again in full, because their last hits tie. Equal scores do not prove equal frequencies and lengths, so a document that lost by its id may now be ahead.

So two things changed. A query that seems new costs only its `hashCode` and one slot of a table, unless repeats are common. And coordinators score on the totals of the table of common words, which they share.
After that, and with a ranker that had become faster meanwhile, *unique* took 1.00, and *busy* 0.71 with the same statistics and 0.87 with others.

## On real nodes

Three nodes of 500,000 documents, *busy* at 700 a second with its writes and slow shards. The driver audited 131 answers under load and 20 at rest, and found nothing wrong.
Of the look-ups that found a ranking, 61% reused it, 24% scored it again and 15% ranked everything. Rare words' counts move, since writes aim at top hits.

- **Hedges looked too, at first.** A look costs several passes over the query's objects, which came to about what the hedges saved. Now only a ranking of an eighth of the node's shards does.
- **A floor must not shorten what is remembered.** The next repeat may come from a coordinator that has none. We found that by reading, as three nodes never ask each other.

The checker passes on nodes with no young table, which then remember, and catches a build that does not mask remembered hits.

## Not built

Totals, facets and sorts are not remembered. A ranking that proves insufficient could still give the next attempt a floor, for about 1% of *busy*.
