# What a hedge of a few shards costs a leaf

**Problem.** With slow shards nearly every query sends each copyset a hedge of about 5 shards in 500. It should cost a few µs. **It costs a fifth of a whole search, and as much as it did in `f9b1651` (0.98, sharing a core), where we wanted 0.4.**

## Where the time goes

One process, by turns, on a real node's files: 500,000 documents in seven segments and a write buffer. There are 6,000 *unique* queries, and a hedge has five random shards and the true floor.
The machine was busy, and a whole search moved between 190 and 320 µs, so only figures of one table compare.

| | µs |
| --- | --- |
| All 500 shards; 495 of them | 197; 198 |
| A hedge | 41 |
| The same five shards right after the other 495, as an injected slow shard is searched | 30 |
| The same hedge twice running, with every cache and branch predictor warm | 21 |
| A hedge of no segment; the largest; the two and the three largest | 3; 17; 24; 29 |

Finding and binding words is 35% of a hedge, windows 18%, reading lists 8%, checking candidates 7%, compiling 7% and fetching 1%. A paragraph takes 700 µs and a prefix 100, which together are over a quarter of the mean.
So the cost is in words times segments times ranges, and hardly in the 5,000 documents. Hedges already had their floors, and gaps in the shards cost the main search nothing.

On three real nodes sharing three cores, at 1,000 queries a second with slow shards, hedges were 4% of all CPU and the other rankings 14%. Two things that we had not suspected were as large.

| | share | what we did |
| --- | --- | --- |
| Building the young table, after each lull in the writes | 13% | A store that is too large to be covered whole gets one only after 30 s with few writes. It was then never built. |
| Counting the common words, which slow shards make three passes | 0.11 cores | Counting against a mask in one tight loop gave 0.09, in one run. Most of the rest is walking dictionaries. |

## A sieve over the segments

The commit "Sift a hedge's documents straight from the segments" runs the young table's program and plan over the segments' lists. It plans by weights alone, reads the rarest words, and looks the others up only in segments that still have candidates.
The matchers score what survives, which is nothing in three hedges of four. Every id and score was equal.

| against passes | time |
| --- | --- |
| A hedge | 0.90 |
| Loading each range's start ahead too, and reading lists of up to 500 postings whole (not in that commit) | 0.87 |
| And turning sooner from reading to probing in long queries | 0.82 |
| A whole search, with its five smallest segments sifted | 1.00 |
| And the next, of 30,000 documents | 1.07 |

We had estimated 0.55. Bounds without the highest impacts make more lists essential, and each lazy step waits for memory by itself where passes wait once for all words. It took 750 lines, and was removed.

## Smaller changes

| change | a hedge's time | kept |
| --- | --- | --- |
| Expanding a prefix of three letters or more in a small scope only once a pass has a candidate there | 0.96; 0.66 for prefixes and for the *lawyers* mix, whose whole searches take 0.95 | yes |
| Weighing a range that is not bound yet. It had seemed free, and so drove the passes. | 0.75, which only undid a loss | yes |
| Not loading the entries of small segments ahead; nor those of the write buffer | 1.04; 0.97 | no |
| Other costs of passes, ranges and windows, by factors of two to four | within 3% | no |

## Not built

- **One pass for both pieces of a job,** which would save about 25 of the 30 µs. Only injected faults cut a job so, and no real slow shard would gain.
- **Asking the same replica again,** where a remembered ranking could answer. A replica that is really slow at a shard would be slow again.

**A wrong guess.** A real node takes up to twice as long as one process did at its best, and we suspected code compiled for the warm-up's other searches. With and without the warm-up, sharing a core, the times were within 3%. It was the machine's load.
