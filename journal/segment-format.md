# What a segment stores for search

## The problem

The prototype ranked a full-size shard in 0.3 of b975c48's CPU with 913 resident bytes a document. But it sorted by date, kept terms as hashes, scored from rows,
and had seen only generated text with few ties. The product needs prefixes, proximity, exact totals, and cheap searches of a few of a node's hundreds of shards.

The prototype itself was not run on real text. Its ideas were weighed against those needs, and the format below was then measured on real text and ties before it was fixed.

## Decisions

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| Order of documents | Shard, then id | Date | Under slow shards two jobs in three are for 1 to 10 scattered shards. They take a fifth of a full search this way. It also settles ties, and makes a merge a merge of sorted lists. |
| Date filters | 64 cumulative bitmaps, 8 bytes a document | Sorting by date, or checking each candidate | Any range is two bitmaps, and only the ends are looked up. |
| Phrases | Positions, and pairs of the commonest words | Rows of term numbers | An opinion has 2,100 words on average, and a total would read the row of every candidate. Slop needs positions too. |
| Positions | Absolute, bit-packed | Gaps | "the" is found by binary search in a long opinion, and a merge copies without summing. It costs about a quarter more bytes (calculated). |
| Frequency | Recovered from the impact and the length | A byte beside the impact | With 16 steps to a doubling it is exact up to 15, and higher ones are counted in the positions. It saves a byte and a cache miss for each posting. |
| Lists | One int a posting | The prototype's split entries with directories | One layout serves the write buffer too. It costs about 100 bytes a document (calculated). |
| Fresh writes | A growing list for each term | Tiny segments, merged often | Each segment costs every query its look-ups. |

## Bytes a document

In a segment of 400,000 documents, or 50,000 opinions. "The rest" is mostly positions, and also the dictionary, columns and ids.

| | words | lists | bitmaps | dense | pairs | the rest | all | Lucene |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| standard | 259 | 324 | 92 | 125 | 185 | 606 | 1,332 | 600 |
| real passages | 125 | 141 | 68 | 92 | 98 | 213 | 612 | |
| real opinions | 2,145 | 547 | 655 | 936 | 954 | 4,552 | 7,644 | 3,300 for all 64,068, against our 6,344 |

The estimate was 1,190 for a standard document. Positions took about 2 bytes each and not 1.3, because the longest document of a block of 32 sets the width for all.
So the target of 1,000 bytes is met only if most positions can stay on disk, and that was not measured under a cap on memory.

[Ranking in passes](ranking-in-passes.md) then replaced the lists and dense arrays, and moved positions apart. In the same segments that gave:

| | positions | pairs | dictionary | postings, tiers, columns and ids | all |
| --- | --- | --- | --- | --- | --- |
| standard | 507 | 166 | 72 | 512 | 1,257 |
| real passages | 172 | 81 | 10 | 298 | 561 |

[Lists and positions](compact-postings.md) were later coded more tightly.

## Writing

The first write buffer kept each document's positions as the analyzer had grouped them. A flush reads by term, so it took four dependent cache misses for each posting: 44 µs for a real passage, against 12 for a merge.
With a lone position stored in the term's own list, it takes 16.

## Slop

Lucene's matcher for phrases with slop is public, but the weight of a match is not. So the count was first written anew, repeated words included, and agreed with Lucene on random phrases of up to five words.
That was not enough. "be a case of the surety of a surety paying the debt"~20 scored 12.23 on a real passage against Lucene's 12.83, the one wrong answer in 84,000 that were compared.
The likely cause is that, when several words repeat, Lucene leaves its heap partly out of order. Phrases with a repeated word now run on Lucene's own matcher, with the weight read by reflection,
and `RankingTest` has phrases of up to 13 words. Phrases of different words keep our own count.
