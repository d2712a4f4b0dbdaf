# One table of the heap, and one reserve

## The problem

Each part of a node had [its own share](heap-in-a-load.md#one-budget) of the heap, and 27 files read the heap's size. With the mappings, the open segments and the caches, the bounds came to about 1.4 heaps. Counting the shares that were used twice, the JSON trees and each part's last large item, they came to over two.

Three nodes of 512 MB with every role had 150 indices of 900 fields. One got all the requests of 38 clients: documents of 10 MB, bulks of numbers, slow readers, updates, snippets, `terms` of 60,000 values, new fields and takedowns. It ran out of heap in 20 s.

Release 0.6 answered that with a flag. Once a full collection found half of the heap alive, large requests had an eighth of their room for 5 s. The node then outlasted the flood, with 339 MB alive at most. But the flag came only after full collections, and held back no merge, no catch-up and no put of another coordinator.

## Options

| option | verdict |
| --- | --- |
| Smaller fixed shares | Impossible. The manual promises a sixth for mappings, a fifth for segments and two fifths for one document, and the size of segments follows from the merges' fifth. That is 95% before any buffer or request. |
| One pool with no guarantees | A flood of searches would take the room of takedowns. |
| The heap in use after any collection | Every survivor is promoted at once, so that is mostly garbage. A node with 143 MB alive at most showed 508. |
| One large item at a time | One request is several items: a body, a search, its findings and an answer. And a merge would shut out every large search for minutes. |
| **A small own part for each row, and one reserve that is lent by the byte** | Chosen. Every limit stays as it was, and only their sum is new. |

## The table

`HeapShare` has the rows, in 256ths. `HeapPlan` adds up the own parts for a node's roles, and what is left of fifteen sixteenths is the reserve. It must hold the heaviest put while everything else has its own part. With data, coordinator and controller:

| | 512 MB | 2 GB | 4 GB |
| --- | --- | --- | --- |
| Mappings and segments, which lend what they do not use | 89 | 89 | 89 |
| Own parts of requests, buffers and small merges | 36 | 36 | 36 |
| Caches | 18 | 49 | 49 |
| Reserve | 97 | 66 | 66 |
| The heaviest put, less the buffers' own part | 97 | 58 | 26 |

So something had to give on a small heap with several roles, and the caches did: word tables, term statistics, bucket tables, rankings, open fields, analyzers, snippets' signatures and the log's history in memory. They are whole from about 1.75 GB, and on any node that only holds data or only coordinates.

An `Allowance` below its own part touches no shared counter. A plain search takes from one new one, and gives back to it. A put adds a few atomic additions.

| work | when the reserve is short | why |
| --- | --- | --- |
| Searches, reads, answers, reports, trees | Refused | They can be sent again, or to another replica. |
| Uploads, the intake, buffers, imports, jobs' pages | Their room shrinks towards their own part | They had a way to wait already. |
| Merges and heavy puts | They take their bytes at once, so that nothing else borrows, and wait for the first kind and for each other | They cannot be refused. To wait for uploads or the intake would deadlock, since those wait for the put. |

A full collection still corrects the estimates: for 5 s, no more is lent than would fill three quarters of the heap.

## Figures

The flood above with 140 such indices, on four cores that a build shared. Each row is one run of 60 s, and no node died.

| | most alive on the flooded node, MB | on the other two | full collections of the first | takedowns that failed | small searches that failed |
| --- | --- | --- | --- | --- | --- |
| 0.6 | 353 | 242, 276 | 48 | 0 of 96 | 0 of 58 |
| The table | 313 | 203, 384 | 42 | 0 of 122 | 0 of 76 |

So this flood does not tell the two apart. In both, 3 small puts failed, of 17 and of 31. Every loan had come back 15 s after it.

## Wrong guesses

- A row's own part was to keep small requests going. But large ones that came first held it, and `/metrics` got 429 behind slow readers. A row may now always add its own part to what it held when the reserve last covered it.
- A heavy put first waited for any passing loan. One request that waits for green health would have held each such put for 20 s. Loans of a 32nd of the heap in all are now ignored.
- Catch-up was first checked against the intake alone. Its puts are looked up before they get there, so three answers that came together all passed. `ManyGroupsTest` showed that.
- The meter of analysis takes every word for a new one, and gives 1.8 GB for the largest document. A heavy put's loan stops at the two fifths that the coordinator has checked. It still borrows 206 MB for 10 MB of prose, whose figure by that check is about 80.

## What it does not prove

- An item that is the only large borrower passes, whatever the reserve, or an idle node would refuse what 0.6 took. With mappings and segments at their limits, a bulk of the heaviest documents passes a small reserve by its own size and that of its copy in the intake.
- A heavy put goes ahead after 20 s, and a merge after a minute. Deletes, takedowns and one body in each lane are counted but never held back.
- A practice borrows nothing, so that it makes the node refuse nothing. It begins and goes on only while 192 MB of the reserve are free. That figure is a guess.
- Not counted: a thread's analysis of light puts, a flush's scratch, the controllers' log, requests of up to 16 KiB other than searches and reports, and a slice of a census until it ends. See [what was tried](bugs/answers-that-are-built-uncharged-kill-the-coordinator.md#what-was-left-out).
