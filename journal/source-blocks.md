# Short sources share compressed blocks

[Dictionaries](source-dictionaries.md) have since replaced these blocks.

Real passages of 826 bytes took 1.75 times OpenSearch's disk, against a target of 1.3. Each source was compressed alone, and its short members were stored again beside it.

Zstandard at level 1, on passages in the order in which a replica gets them from three bulks at once, on a busy machine:

| block | bytes a passage | packing a passage, µs | unpacking a block, µs |
| --- | --- | --- | --- |
| one passage | 486 | 7.2 | 2.8 |
| 4 KB | 362 | 4.3 | 9.6 |
| 8 KB | 332 | 4.0 | 15.6 |
| 16 KB | 311 | 3.3 | 25.6 |
| 32 KB | 293 | 3.2 | 47.1 |

Level 3 saved 1% at 8 KB, and level 5 saved 4% for twice the time. We chose 12 KB. The price is about 18 µs more for each short document whose body is fetched or highlighted.

| option | outcome |
| --- | --- |
| A trained dictionary | Not built. It would unpack faster, but it holds scraps of documents. Every segment that shared it would have to be packed again when one of those was taken down. |
| Blocks in the order of the segment's documents | Not built. Every merge interleaves them, so it would pack everything again, and neighbours by id have little in common. |
| **Blocks in the order of their flush** | A merge copies a block unless the lengths of its kept documents fall short of the block's own. The price is that a move or a backup, which go by id, unpack a block for each document. |

Blocks alone would have missed the target. So the summaries shrank too. Each segment has a table of up to 1,024 members and keys that are common in a sample of its live documents,
and a member that is most of its source is no longer copied into the summary.

| step, on 250,000 passages | bytes a copy | against OpenSearch's 726 |
| --- | --- | --- |
| before | 1,278 | 1.75 |
| blocks of 8 KB, and the table of members | 1,010 | 1.39 |
| no main text in summaries, and smaller postings | 976 | 1.34 |
| a flush sorts its sources by summary, so passages of one opinion meet | 950 | 1.31 |
| blocks of 12 KB | 938 | 1.29 |

Moves now send sources uncompressed, since the size of a piece must be known without reading them.

**A bug found on the way.** The files changed shape, and a test's flipped byte landed in a section's last bytes. They belong to no block, so the scrubber never read them, and the damage would have shown only at the next start. It now checks them.
