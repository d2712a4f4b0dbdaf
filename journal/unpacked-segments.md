# The sieve's ideas, one segment at a time, do not pay

**Problem.** A one-core leaf of 50,000 documents must rank a query in under 10 µs, and takes 25 to 30. A prototype, the *sieve*, takes 7.3 with
one table for all segments, keys for pairs and prefixes, and a query that the coordinator has compiled. It has no live writes, no erasure and no
safe keys. We tried to get its gain without those problems, by deriving the fast form from each immutable segment.

**It gave 0.77 where the sieve gives 0.24, so it was removed.** The code is in `1d270064` and `1b4682ca`, and `ff3fd1d1` removes it.

## What was built

1. *Unpacked segments* (`1d270064`), in the pool's spare memory, behind today's `Postings`. One cache miss finds a word, by an exact key of 16 bytes.
   Postings are plain ints with a directory. A word in one document of 24 has a bit and a byte for every document. Any two neighbours have a list of
   their own, unless one is in under 6 documents or a 4,096th of them. A prefix is one stretch of memory.
2. *A sieve over the matchers* (`1b4682ca`). It takes a segment's lists shortest first, adds float bounds and masks of required clauses by vectors,
   and hands the survivors to today's scorer. It leaves long queries and long lists to passes and windows.

## Figures

The builds ran in one process, by turns of 500 *unique* queries, with each query's median of the later rounds. Every id and score was equal.
The machine was a busy Zen 5 with AVX-512, so only ratios compare. The leaf has segments of 47,000 and 2,000 documents, a buffer of 1,000, 5% dead, and the
pilot's floor of an archive of 5 million. The node has 500,000 in four segments and a buffer, and no floor.

| | leaf, µs | unpacked | and sieved | node, µs | unpacked | and sieved |
| --- | --- | --- | --- | --- | --- | --- |
| all | 25.8 | 0.87 | 0.77 | 176 | 0.82 | 1.02 |
| OR | 16.8 | 0.96 | 0.79 | 120 | 0.94 | 1.42 |
| AND | 15.7 | 0.95 | 0.74 | 83 | 0.99 | 1.01 |
| phrase | 25.2 | 0.49 | 0.45 | 236 | 0.28 | 0.29 |
| groups | 47.2 | 0.64 | 0.48 | 243 | 0.55 | 0.58 |
| prefix | 38.7 | 0.83 | 0.91 | 192 | 0.90 | 1.13 |
| proximity | 27.1 | 1.04 | 0.92 | 176 | 1.09 | 1.04 |
| paragraph | 282 | 0.98 | 1.07 | 2,278 | 1.13 | 1.19 |

Unpacking took 3,680 bytes and about 60 µs for each document on the leaf, and 3,030 bytes and 25 to 34 µs on the node. A merge takes about 24 µs.
A busy leaf merges everything about once a minute, so unpacking would cost it 5% of its core, and save it 5% at 8,300 queries a second.

The prototype on the same machine, from a message's bytes to hits with titles:

| | µs | of the engine's |
| --- | --- | --- |
| the engine of `f9b1651` | 30.4 | |
| the sieve | 7.3 | 0.24 |
| compiled at the leaf | 9.7 | 0.32 |
| with a table for each of four segments | 10.5 | 0.35 |

A whole one-core leaf of `f9b1651` there, in `perf/scripts/leaf` at 8,300 a second and once warm, took 59 to 69 µs a query: 43 to 48 searching, 10 to 11 on messages and 5 to 8 on its 60 writes.
Offered 25,000 a second, it completed 15 to 41%.

## What it taught

- **Pairs are the only data that pays by itself.** They are nearly all of the 0.82. They belong in the stored format, chosen by cost, where they need no second copy of the words.
- Plain ints, one miss for a word and dense impacts gain under 6% beneath today's matchers. Dense impacts *lose* in sums: at one posting in 24 they are eight times the bytes of a bitmap with its impacts.
- A sieve with no floor loses to passes, since the bar cannot rise between its lists.
- After both changes the profile was flat: sifting 24%, windows 20%, scoring 19%, binding 16%, compiling 6% and loading slots 5%.
  The same algorithm beneath general objects costs about 1.5 times the prototype's in every light class, and 2.5 times in the heavy ones, which it left to windows.
- A query has only 6 words on average, in all fields. So what is paid once for each segment and query outweighs what is paid for each word.

## Wrong guesses

- That the sieve's gain is mostly its data. With the data alone it is 13%.
- That one lean path beside the matchers would halve the fixed cost. The median went from 12.9 to 10.3 µs, where the prototype's is 3.7.

## What to build instead

The prototype's own design, whole: one appendable table, its flat scorer and sweeps, and a program from the coordinator. [The young table](young-table.md) is what came of it.

- Keep it out of the write path. It follows snapshots, as a cache: the first search that sees a fresh document appends it, which at 60 writes a second is 1% of a core.
  A node with few searches for each write, or with more documents than the table holds, leaves those segments to passes.
- Take liveness from the snapshot's own deletions, through a map from its documents to each segment's. A flush or a merge then renews only that map, and no deletion is recorded twice.
- `WordRows` and `PairUnpacker` of `1d270064` build pairs in order of word, without a large hash table. With the words they took about 60 µs a document, and the prototype 227.
  Their keys are exact: a word of up to 15 bytes is its own key, and a pair's is its words' numbers.
- An erasure must wait for a table that was built after it, and the old one must serve meanwhile.
- Once one table covers all segments, `MergePayoff` should stop counting their searches.

**The scorer has to be flat too.** 42% of the leaf's queries have survivors. Binding today's matchers for them on cold segments would cost about 4 µs a query, so a sieve that only
nominates should reach about 0.45, and a table that today's matchers read as one segment about 0.6. Both are estimates from the tables above. For 0.3 there must be one flat program and
one scorer over it, which asks each kind of segment for impacts and replaces `Matcher.score`. That comes first, and the table after it.
