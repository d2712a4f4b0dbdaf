# Short sources have a dictionary of their segment

[Blocks of 12 KB](source-blocks.md) met the target for disk, but a fetch unpacked 15 passages to return one. That was 0.4 ms of a 7 ms page, and twice as much for a plain search that returns whole sources from two leaves.

Each source compressed alone with Zstandard, in a loop on a busy machine, one run each. The sample was 16 times the dictionary.

| | bytes a passage of 802 | pack, µs | unpack, µs | bytes a standard document of 1,567 | pack | unpack | training, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| blocks of 12 KB, from the earlier entry | 320 | 4 | 18 | | | | |
| no dictionary | 492 | 10.7 | 4.1 | 819 | 9.5 | 4.1 | |
| no dictionary, level -1 | 674 | 4.1 | 1.1 | 1,150 | 8.1 | 3.8 | |
| 64 KB of sources as they are | 393 | 8.2 | 3.1 | 737 | 14.4 | 5.4 | |
| **16 KB trained, level 1** | 350 | 4.7 | 1.9 | 696 | 12.1 | 5.0 | 50 |
| 64 KB trained, level 1 | 339 | 4.3 | 2.4 | 683 | 9.3 | 4.3 | 120 |
| 64 KB trained, level 3 | 309 | 6.6 | 1.7 | 637 | 12.6 | 3.3 | 130 |

The snippets of 20 passages fell by 30% ([the steps](text-for-winners.md#the-roofline)).

## Erasure decides who shares a dictionary

A dictionary holds scraps of documents, and must go when they do.

| option | outcome |
| --- | --- |
| One for the node, kept across merges | Not built. A takedown of one sampled document would rewrite every segment. |
| Keep an input's dictionary while none of its documents is dropped | Not built. It spares only a load's merges, and leaves a segment with dozens of cold dictionaries. |
| A fixed one for English | Not built. It would serve one language. |
| **One for each segment, from the documents that it keeps** | Kept. Every large merge packs its short sources again. `ErasureTest` puts a secret in a dictionary, and checks that it goes. |

## What merges pay

The first form (f13ee24, replaced in 2dd70af) took level 3, 64 KB and every source under 4 KB. We expected merges to pay a tenth more. In a cluster of standard documents, sources were 56% of the merges after a load.
Above about 1,280 bytes a dictionary saves little and unpacks no faster, so those sources are now compressed once and copied. Segments with under 16 MB of short sources store them as they are, since they will soon be merged again.

| loading and merging one node, one profile each | seconds writing sources, with blocks | now | seconds of all its upkeep and puts, now |
| --- | --- | --- | --- |
| 500,000 standard documents | 4 | 4 | 36 |
| 341,195 passages | 2 | 4 | 15 |

Against the first form, which took the disk that blocks did, a node's files grew by 5% for passages and 4% for standard documents.
