# Titles and snippets

## Titles

A search of a node costs 60 to 170 µs, and then 20 hits need their titles. Processor time for one title of a standard document:

| from | microseconds |
| --- | --- |
| The body: unpack it, and filter its JSON | 6.8 |
| A summary of the short members, already in hand | 0.4 |

A summary takes 174 bytes, uncompressed. It names the long members too, so a filter that could want one goes to the body.

**A wrong guess.** We expected to find a hit's row by its id in under a microsecond. The way there has some 25 cache misses that depend on each other: two maps,
a list of segments, and a hash table in each. It came to about 2 µs a hit with only one or two segments a shard (2b46b7a). The version and summary now lie beside the
id in the derived postings, at the price of holding them twice.

## Ties

Under `match_all` or a filter every match ties, and the id decides. Reading each id would mean a cache miss and an allocation. Each segment stores its rows'
ranks by id, 4 bytes a row, so one binary search turns "is this id lower?" into comparing two numbers.

## Snippets

Highlighting long filings was the one feature slower than OpenSearch's. Processor time for one of 782 real documents over 20 KB, 48 KB on average:

| | two terms | a phrase |
| --- | --- | --- |
| Lucene's highlighter, analyzing the whole text | 1,838 µs | 784 µs |
| Skimming, and sentences sought only near a match (95d79a3) | 243 µs | 186 µs |

We expected analysis to be nearly all of it. It was a third. Half went to the JDK's sentence iterator, which reads back to a safe point at each match, and
legal sentences are long.

Offsets in the postings would spare the analysis altogether, but every write and every segment would pay for them. Skimming finds the places where a word starts like
a wanted term, by plain string search, and runs the real analyzer only there. A seeded test holds it equal to analyzing everything. A pattern that starts with a wildcard
gains nothing.

## Beside OpenSearch

Highlighting long filings was the worst gap among the search features: a median of 86 ms against
OpenSearch's 49 at `4288dd0`. With skimming it was 16 ms against 56 at `fe222b5`. Each is one run of
`FeatureBenchmark` on a busy machine.
