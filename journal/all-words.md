# A table of all words

## The problem

With [a table of common words](common-words.md), 4% of *unique* queries still had a word outside it, and waited for every shard twice. On 27 machines they were two of three queries that took over 150 ms. The aim: under 0.2%, with scores as exact, and no more CPU.

## No sample is large enough

The standard corpus's bodies, and 100,000 *unique* queries for each size, counted from the generator. A cell is the words with so many holders or more, and the share of queries that have a rarer word.

| documents | all words | 2 holders | 5 | 17 |
| --- | --- | --- | --- | --- |
| 1,000,000 | 1,283,000; 1.5% | 623,000; 3.0% | 333,000; 4.8% | 166,000; 8.3% |
| 4,000,000 | 2,774,000; 1.6% | 1,307,000; 2.4% | 686,000; 3.5% | 342,000; 5.3% |
| 20,000,000 | 6,920,000; 1.5% | 3,177,000; 1.9% | 1,620,000; 2.3% | 789,000; 3.3% |

We expected the misses to fall as the corpus grew. But 1.5% have a word that no body holds, at any size, and only a complete table can say that of a word.

## Options

| option | verdict |
| --- | --- |
| Count in the ranking round, and send the rare words' holders apart | It needs no table. But the coordinator must score again to the last bit, which is a second scorer, or read the winners again, which is a round. And at 2 billion documents a word outside the old table can have 20,000 holders. Not built. |
| A complete table, hashed over the nodes | It costs the same counting, and a look-up with its own hedges. It is what to build once a table outgrows a coordinator. |
| A complete table of fingerprints at each coordinator | 12 bytes for each word and field, and wrong once in a while. A leaf's list of them cannot be cut at a word, so rounds would need bounds that are agreed beforehand. |
| Live counts, kept by each write | An edit would have to analyze the old version. |
| **A complete table of the words themselves at each coordinator** | Built. Sorted words share their beginnings, so one takes 7 bytes with its counts. |

Two observations made it cheap.

- **The old census already read every term** of every dictionary, and threw away those that were not listed.
- **BM25 weighs one holder like none.** So words with one holder, which are over half, are left out, and a word that is not found counts as 1. `cross_fields` and spans do tell 0 from 1, so they survey such a word.

A round asks each leaf for its next 2,048 words. Leaves end at different words, so the round ends at the first of those, and the next begins there. A leaf counts the words that it passes, and not those that its shards hold, so a hedge for one shard is no longer than the rest.
It skips the segments that hold only the node's other copysets.
Parts are merged with others of about their size. One after another, 100 leaves would take 100 passes over a growing list.

## Measured

One census on a node of 1,000,000 documents in 111 shards, with 2,000 of them in the write buffer. The third of three passes, in ms of CPU:

| | common words | all words |
| --- | --- | --- |
| All shards | 627, and 903 every ten minutes for the list | 733 |
| One shard, as in a hedge | 409 | 472 |
| Rounds | 901 | 665, of 1.1 ms, and 2.0 at most |
| Words in the table | 449,000 | 625,000, in 4.3 MB |

A look-up takes 0.4 to 0.7 µs, and a query has 5.7.

| real clusters, under slow shards and pauses | *unique* queries that surveyed |
| --- | --- |
| 27 data machines, 10 coordinators, 20 million documents, in overload. Three windows of about 30 s. | **None of 1,286,000.** It was 4%. Each table had 3.19 million words. |
| 6 nodes, 1,000,000 documents, in overload | 0.005%, and 8.5% in the first 40 s after the load |
| 3 nodes on four cores, 150,000 documents, 600 queries a second, from the 20th second | 0.2% of 43,000 |

So small a collection's totals live for 0.3 s, and a coordinator that gets no query for that long surveys once. Those three nodes were cold and overloaded, and needed 15 to 20 s for their first census.

## At 2 billion documents

This is calculated, not run. The vocabulary grows as the 0.56th power, which gives 40 to 50 million listed words, or 350 MB. That fits a twentieth of an 8 GB heap.
Each of 333 copysets sends 3.5 million words in 40 s: 200 MB a second over all relays, and a seventh of that onward. Each coordinator copies 9 MB a second.
A leaf spends about 4 s of CPU on each census, or three times that under slow shards, on one of three replicas: 3 to 10% of a core, which is about what it did.

Text from OCR may have ten times the words. Most have one holder, and are sent but not kept. If the table outgrows its room, each census doubles the holders that a word needs, and the rest are surveyed as before.

## What it changes

A word that is new since its slice's census now weighs as the rarest for up to 55 s. Before, the first query for it counted it afresh, and later ones used that count for as long. Both are within the promised 60 s.

While any node is of an earlier release there is no table, and upgraded leaves decline the old census. So a third to two thirds of queries survey during that upgrade.

## What went wrong

**A full table, and 95% of queries surveyed.** That was on six cold nodes that shared four cores. A field's totals live for 2 µs a document, and were renewed only by a complete survey. Once one failed, every query surveyed, which made the next fail too. The former build did the same.
Now a failed refresh is tried again, and the table's words are scored on the last totals meanwhile, for up to 55 s, as long as queries keep coming.
