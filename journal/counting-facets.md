# Counting and sending facets

A result page has two facets over all of its matches, often a fifth of the archive. Facets were also refused once a node met 65,535 values,
even if only the commonest was asked for.

## Counting

| option | result |
| --- | --- |
| Read each match's ordinal, work out its bucket, and count in a hash table (c5d8e37) | Kept for write buffers. On 250,000 unique dockets it took 8 to 28 times Lucene's CPU, with an object and a sort for the buckets. |
| Count by ordinal, and read the keys in one ascending pass (490b7af) | Kept for segments with over 65,533 buckets. [The hunt](query-hunt.md) has its figures. |
| A cached bucket code for each document | Kept. Counting a match is one read and one addition. Searches fill in the codes as they meet documents, so no search pays for a whole segment. |
| And cached counts of each block of 4,096 documents, less the documents that do not match, where most do | Kept. A page's CPU fell from 2.2 times that of its bare ranking to 1.8 and 1.9 (two runs each by turns, `bin/searcher-benchmark`). |
| A bitmap for each bucket, counted against the window | Not built. With 500 sources it reads 60 bytes for every document, matching or not. |
| One numbering of buckets for all of a node's segments | Not built at first, as merging the segments' counts was 1% of a profile of a merged node. [Now kept](#one-numbering-for-a-node). |
| Store the codes in the segment | Not built. A histogram's interval is the client's choice. |

## Sending

Counts were a map of boxed values, copied at each merge, and a wide cluster merges a hundred for each query. They are now three arrays in the order of the keys,
so a merge is one pass and makes no object for a bucket. The coordinator picks the top buckets by their place in the arrays, and decodes only those keys.

Each node could send only its top buckets, as OpenSearch's shards do. But then counts are not exact without a second round, and we promise that they are.
So the limit is on bytes: 16 MiB for one search, about half a million names. A merge never shrinks the counts, so the same search is refused however its shards are spread.

## Steps

We had taken a window of 65,536 documents for a short step. Counting "of the court" in 64,068 opinions took 218 ms in one, during which the search could neither yield nor stop.
Windows now start at 2,048 documents, and grow or shrink by the time that they take.
Most of that time also went on counting every occurrence of the phrase where the first would do. With that gone, the slowest page in 1,000 fell from 139 to 50 ms (one run each).

## Beside OpenSearch

Three nodes of each held 341,195 real passages, ours in 1,000 shards and OpenSearch 3.9 in 6. With the pages mix and its writes, by turns for 20 s each, the servers' CPU for a query was
3.4, 3.9 and 3.8 ms for us at 800 queries a second, and 26.9, 24.9 and 30.2 ms for OpenSearch at 150. The machine was far too busy to find either's goodput, and both would do better when full.
In a profile of one of our nodes, searching was a third of the CPU, and no method of it above 4%.

## One numbering for a node

A node under writes has half a dozen segments, and there facets were 0.7 ms of a 7 ms page, of which counting was only half. Each segment cost a look-up in a shared cache for each facet, a list of its keys and a merge.
Counting itself is near its limit: about 0.8 ns for each match and facet, which is a load and an increment, and two bytes of memory for each document that a common word passes.

| change, on a busy machine | gain |
| --- | --- |
| Codes are the node's, so all segments count into one array (4d0fdd7) | A page of 500,000 merged standard documents went from 2.21, 2.24 and 2.29 times its titles' CPU to 2.07, 2.09 and 2.22. |
| Finishing skips runs of empty buckets, and the write buffer's known buckets go into the same array (6970adc) | Eight histograms of a rare word took 81 µs for 119, and a facet of parties 67 for 145 (the hunt, one run each). Closing the buffer's counts, 30 µs of a page, left the profile. |
| The cache is read without noting the use (f0c9b43) | It was 28 µs of a page in a cluster's profile. Not timed after. |

A numbering never drops a bucket, so it starts afresh now and then. Every five minutes was too often: all replicas would fill their tables again in the same second.

| not built | why |
| --- | --- |
| One code for the pair of a source and a year | It halves the increments, but 500 sources by 36 years no longer fit the first cache. |
| A byte for each code, where there are few buckets | A second loop, for about 1% of a page. |
| A format of its own for the counts on the wire | It saves a byte of a bucket's eleven. |

On a wide cluster each leaf still sends the key of every bucket that it filled, up to 5 KB for 500 sources. At 100 leaves that is the largest part of a page's traffic, and it has not been measured there.
