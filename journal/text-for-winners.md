# Text only for the hits that win

A page of results cost a cluster 7 ms of CPU, and a plain ranking 1.8. In a profile of six nodes under the *pages* mix, making hits took 1.05 ms of it.
The second round, which fetched the text, also planned the query again and looked 24 ids up in every segment, for about 0.35 ms more.

All figures here are from a machine that other work kept busy, where the same run varied by half. So a step is given as the CPU of *snippets of 20 hits* in `bin/searcher-benchmark`
over that of *top 20 titles* in the same run. Each commit ran by turns with the one before it, on a core of its own.

## The roofline

The 20 winners must each be found (1 µs), unpacked (2 µs for a passage, and 1 µs a kilobyte beyond that), searched (0.1 µs a kilobyte) and cut (2 µs).
That is about 0.1 ms for passages, and 0.45 ms for opinions, whose hits average 15 KB. We started at 0.7 to 0.9 ms and 2.0 to 2.5 ms.

| step | passages | opinions |
| --- | --- | --- |
| before | 3.51, 3.55, 3.59 | 9.2, 9.8, 10.1 |
| [Snippets from the source's bytes](choosing-snippets.md#searching-the-bytes) (661538f) | 2.91, 2.93, 2.93 | 5.2, 5.5, 5.6 |
| [A dictionary in place of blocks](source-dictionaries.md) (f13ee24) | 1.99, 2.03, 2.13 | not run |
| The second round reads by id (364610b) | 1.41, 1.43 | not run |

[The figures now](runs/result-pages.md) are two to three times the roofline.

## The second round

| option | result |
| --- | --- |
| Rank the winners again, with a filter of their ids | What we had. Score and text come from one snapshot, at the price of a plan, its dictionary look-ups and its expansions on every leaf. |
| The same, but find the ids first and plan only their segments | Not built. A prefix would still be expanded again, and the statistics sent again. |
| Read by id, and compare `_version` | Wrong. A plain write keeps the external version, so two texts can have one number. A test has that case. |
| **Read by id, and compare stamps** | Kept. A hit that is sent without its text carries its stamp. If the stamps agree, the answer is the one that a single round would have given. |

The four spare candidates are gone, so any hit that changes between the rounds costs a second ranking. Searches with a total always paid that.
Six nodes under the *pages* mix, with its writes aimed at top hits and with slow shards, repeated 5 of 30,623 queries.

## Which hits get text in the first round

Once a snippet was cheap, a second round cost about as much as the 20 losers of two leaves. But a leaf's last hits hardly ever win, since ids are hashed to shards.

| two leaves, 20 hits | texts made | second rounds |
| --- | --- | --- |
| All text with the hits (364610b) | 40 | none |
| None with the hits | 20 | every query |
| **The first 14 of each leaf** (b198dd5) | 28 | 4% |

These are counts from the binomial distribution, and were not timed against each other. With a round priced at 17 texts, any number from 12 to 14 costs the same, and 14 has the fewest slow answers.
Whole opinions still go in a round of their own. The coordinator tells the two apart by the field's mean length, which its statistics have.

A fixed 1.5 deviations above the mean was wrong for wide clusters: each of 100 leaves would have sent one text, and most queries would have needed the round. The margin now grows with the number of leaves.

A sorted search has no floor, so each hedge of five shards made up to 14 texts too. A leaf now lowers the number by its own share of the shards, to 3 for such a hedge (f0c9b43, not timed).

## Titles

A title costs about 1 µs: a third for its row, and most of the rest for unpacking and filtering its summary.

| change | gain |
| --- | --- |
| One array for the table of members, and no scratch buffers (a63d595) | It spares a kilobyte of garbage a hit. The time did not change by more than the noise. |
| Touch three lines of every row before copying any (f7e5147) | 10,000 hits of one keyword went from 1.87 to 1.56 times Lucene's CPU, and of one title from 4.3 to 3.7 (one run each). Nothing measurable for 20 hits. |
