# Large segments on a roomy disk, split as it fills

[A later design](few-large-segments.md) allows a third of what is free, and splits at two fifths.

## The problem

An erasure needs room for a copy of its segment, and puts stop at twice that. So that a node would not stop long before its peers, a segment was at most a 32nd of the disk.
On a disk of 30 GB that is 430,000 standard documents. A node with 6 million then kept 15 to 28 segments though half of its disk was free, and [four in place of one](full-size-shards.md) already cost a shard's searches a fifth.

## Options

| option | against it |
| --- | --- |
| A larger share, for good | A disk that fills would stop taking puts with a fifth of it free. |
| A segment for each large shard | By the model it gains another 9% where a search asks for half of a node's shards, and nothing where it asks for all. A load would need one more merge of everything. Not built. |
| **A fifth of what is free, and split in two at two sevenths** | A disk that another program fills at once can leave a larger segment unerasable than before. |

A split begins with room for 3.5 copies, and so leaves 2.5 while it runs. Free space is counted as it will be once the sources of merges have gone, or each large merge would set off a split.
Between two and three reserves of free disk, a split at first began too late to leave that room, and `MergePolicyTest` was narrowed to skip the range. It covers it again. There a segment is now split at 30% of what is free, and merges make up to a fifth less, but nothing that was joined within the reserve is split.
Disks of under 8 GB keep the old rule, since a load fills them sooner than a split ends. A split halves the range of documents, so it mostly parts shards.

The gain for searches is the model's. A store of 150,000 documents that was told of a shrinking disk split its segment of 301 MB, and had every source after a restart. No real disk of that size was filled.
