# Guess how many hits a node holds, not the score floor

The design called for a guessed and verified score floor, because plain Lucene ran up to twice as
fast with one. But a node ranks all its shards in one pass under one rising bar, and there a perfect
floor saved only 6 to 10% of a search. A first wave of shards would cost a round trip, and a cache of
floors helps only repeats. Neither was built then. Wide clusters later got [that first wave](pilot.md).

What does grow with the cluster is the hits: 333 nodes would send 6,660 titles for a top 20. Ids are
hashed, so a node's share of the top 20 is binomial. It is asked for as many as Chernoff's bound
allows at a miss rate of 0.2%. Calculated:

| nodes a query | hits asked of each | hits sent |
| --- | --- | --- |
| 2 | 20 | 40 |
| 4 | 14 | 56 |
| 33 | 7 | 231 |
| 333 | 4 | 1,332 |

This works for any sort, and for filters where every score ties. A list that was cut says so, and a
merge drops whatever ranks below its end. If fewer than 20 hits remain, the query is ranked again.

## Text

| option | for | against |
| --- | --- | --- |
| With the hits | One round, and the version is right by construction. | Text is read for hits that lose. |
| A second round that reads by id | Reads only winners. | The ranked version may be gone, or a newer one may not match. |
| A second round that ranks the winners again | Score and text come from one proven snapshot. | A round trip, and four spare candidates. |

The first is used until the losers' text would pass 256 KB, by a running average for each kind of
fetch, and then the third. That threshold is an estimate: we did not time the two against each other.
Titles stay with the hits at every size that we ran.

The second has since replaced the third, beside a mixture of it and the first: see [text-for-winners.md](text-for-winners.md).
