# Saving the derived index's rows

A node back after 30 s should search within 10 s. With 250,000 documents under load it took 12.6 s (`91bed8c`), and it rebuilt its derived
index at every start. That cost about 45 µs a document, so 2 million took 35 s on four threads.

## Options

Microseconds and bytes are for one document.

| option | µs at a start | bytes on disk | outcome |
| --- | --- | --- | --- |
| Analyze every document again | 41 to 46 | 0 | Kept for documents that have no saved row |
| Save rows, and work the postings out (`c054634`) | 26 | about 500 | Chosen |
| Save postings too (`f0c30df`) | 10 | about 1,000 | Chosen from 750,000 documents on |
| Store packed segments whole, and map them | 0.12 | 1,792 | Lost |
| The same, compressed | 1.4 | 1,326 | Lost |

The first three are whole restorations. The last two are lower bounds, from `WholeSegmentTrial 65536 store`
(added in `c186b5c`, removed in `f0c30df`). It only checksums or decompresses the bytes, and does not ask which documents are still live.

Whole segments would start fastest. But the store itself takes about 1,900 bytes, so they would add 70 to 94%, where the aim is at most 1.5 times OpenSearch's disk.
A mapped segment would also make a search wait for a stalled disk. And a saved row is only a hint: it is used if that very version is live in its shard,
so the files need no part in commits, and an old or foreign one cannot change an answer.

## The wrong guess

We took the rebuild for most of a restart. At 250,000 documents it is not. In two pairs of clusters side by side, one of each had its saved rows deleted:

| | with rows | without |
| --- | --- | --- |
| until the node searched, s | 11.7, 18.8 | 12.0, 20.5 |
| processor time of the loading threads, s | 6.2, 9.8 | 10.7, 17.4 |

A start is 30 to 43 s of processor time on four cores. Java's compilers take over a third of it, and the copying cannot begin until the replay has ended.
So saved rows matter on large nodes, and [the aim is still missed](availability-of-the-first-index.md#coming-back) in two runs of three.

## What did not help

| trial | seconds | against |
| --- | --- | --- |
| Saving postings from 200,000 documents on (`LARGE_NODE`) | 7.3, 11.3, 9.4 | 12.0, 11.5, 9.2. The 7.3 had little to replay. The node's disk grew by 20 to 26%. |
| Setting threads' priorities before the replay, with loading as upkeep | 10.5 | 8.6, one run each. The replay was no faster, and the node was ready later. |

`c1a233b` did help: a node killed within a minute of a bulk load had spent 8 s analyzing changes that it had already folded.
Such a kill still gives the longest replays. More frequent checkpoints and an archive of loaded classes have not been tried.
