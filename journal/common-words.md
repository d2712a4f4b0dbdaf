# A table of common words

[A table of all words](all-words.md) has replaced it. The slices and their sharing are as here.

## The problem

A query is scored on the whole collection's statistics. With only a cache of earlier queries' terms, 35 to 64% of queries first *surveyed* every shard. That doubled their
messages and their latency, and under slow shards the survey had a chain of hedges of its own.

## How many words

The share of 30,000 *unique* queries that have a word outside the list, counted from the generator with no cluster. The list is the words that so many documents of a sample hold.

| sample, and least holders | words | 1M standard documents | 200M | 1M real passages | 64,068 opinions |
| --- | --- | --- | --- | --- | --- |
| 64,000; 2 | 155,000 | 8.8% | 9.5% | 4.2% | 0.5% |
| 250,000; 2 | 315,000 | 4.0% | 4.9% | 1.8% | |
| **500,000; 2** | 450,000 | 2.5% | 3.5% | 1.1% | |
| 2,000,000; 2 | 940,000 | | 1.9% | | |

The word counts are the standard corpus's. Real text needs a third as many. On six real nodes with 500,000 documents, 1.9% of queries surveyed from the 15th second on, with the compiler still taking 40% of the machine.
On three nodes with the 64,068 opinions it was 0.5% of *unique* queries and 2.2% of *lawyers*', from the 20th second on.

## The options

| option | why not |
| --- | --- |
| Nodes keep a live count of each listed word, as first designed | Each update and delete would have to unpack and analyze the old version, and every node would hold the list and have to agree on it. Counting from the postings costs 0.55 s for 500,000 documents, once in 36 s on one of three replicas: 0.5% of a core. Not built. |
| Every leaf sends all its terms, so that no query surveys | 300,000 terms from each of 333 copysets, and tens of millions from a full-size one. Not built. |
| Each coordinator gathers its own table | Twelve times the counting, and about 12 MB a second at each coordinator of 300 leaves. Not built. |
| One coordinator gathers for all | It needs an election, and puts those 12 MB on one machine. Not built. |
| **Slices that coordinators share out, and copy on request** | Kept. A slice's census carries its own words, so nothing needs agreement. A copy's age is counted from the request, so a delayed reply cannot seem new. |

Slices go by a word's first two bytes, and not by its hash, so that a leaf can list one from its sorted dictionaries without reading the other 63. They are uneven, up to four times the mean.

| counting 447,570 words in 7 segments of 500,000 documents | processor time |
| --- | --- |
| Look each word up in each segment and field (`e6dc834`) | 0.96 s |
| Walk each dictionary over the words' range. Kept. | 0.55 s |

Listing them costs 0.75 s more, on the sample alone, every ten minutes. Under slow shards a leaf of 500 shards does each round three times, since a pass over five shards walks the same terms.

## What went wrong

- **Rounds had 3 s.** On a machine that was over its capacity, counting took 104 µs a query where it should take 15, and many queries surveyed. We read that as listings that ran out of time among the costly searches and
  began again. They now have 30 s, and a round is 512 words, which is within a first turn.
- **A load's buffer has no index of prefixes,** so each of a slice's 1,024 prefixes read all its terms. It is now read once.
- **Cold code is twenty times dearer.** On a one-core node that had just started, the first census took 86% of the search thread, and queries came back partial for 5 s. The warm-up now takes a census too,
  and a first census rests after each round that took over 25 ms.
- The first version landed before the simulated clusters had run, and broke them: their network knew only two kinds of message.

## The pilot, and queries that cannot use one

Mean µs for *unique* queries on one node's index, without a floor and with the pilot's, which came from as many other shards. Medians of three rounds, on a busy machine.

| leaf | no floor | the pilot itself | floor for 4 leaves | for 6 | for 10 |
| --- | --- | --- | --- | --- | --- |
| 250,000 documents | 200 | 179 | 153 | 148 | 149 |
| 50,000 of a node's 500,000 | 93 | 76 | 77 | 69 | 65 |

So a pilot pays for itself from 4 leaves and saves a tenth at 6, where it now starts. It started at 20. On 30 one-core machines, which are 10 leaves, it raised the capacity from 6,300 queries a second to 8,000.
With two leaves, ranking one first and giving the other its 20th score would save 8% of that one's time for a whole round, and was not built.

A pilot costs a round. With one for every query, the 16 relayed leaves of `DeadlineUnderFaultsTest` had a p99 of 112 ms under slow shards, against a limit of 100. Their queries match nothing, so no pilot could give a floor.
The same holds for any query of rare words, and its counts show that beforehand, so such a query now goes without. That test therefore still sends no pilot.

## A query's bytes

| 20,000 *unique* queries, 20 to a message | bytes each | µs to decode, in cache |
| --- | --- | --- |
| The derived format, with repeated strings shared | 134 | 1.1 to 1.9 |
| The options and the fields' totals once for the message, and each count beside its term. Kept. | 75 | 0.75 |

Its shards and time add 7 bytes.
