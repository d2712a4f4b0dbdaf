# A reindex is on record before its checks

**The problem.** A reindex went on record only after it had checked that joining the two lineages takes no live document down. With 1.5 million takedowns, or 16,384 shards, that took over 9 s. The node took its own work for its client's silence, and gave a 500 that blamed the controllers. The swap then found no edge, took the move for one to an unrelated index, and deleted the source: 0 of 2,000 documents were left.

| option | why not, or why |
| --- | --- |
| Make the check quicker | The window moves, as it did once before, from the join to the check. A client can leave or a coordinator die in any window. |
| Give `BeginCopy` first | It joins the lineages, which is what must be checked first. |
| Refuse every move to an empty, unrelated index | A rollover is just that. |
| **`AnnounceCopy`, which joins nothing and moves no view** | Chosen. It is one command more for a reindex. |

No name passes from a source to an announced target, or on to that one's copies, until a reindex that selects as much has begun. Its edge then holds the swap back as before. A reindex whose join is refused withdraws itself, since the swap meets the same refusal. Deleting the target or `catch_up=false` ends it too.

**A refused request has failed too.** A reindex with a misspelled query got its 400 before it was announced, and the swap then deleted the source. It is now announced as `UNREAD` if its indices can be told, and any reindex of that pair that begins takes its place.

**The node's own work is no silence.** `JobStart` counts only the wait before the work, and pauses of the node. A join or a sweep that comes before a change now has its timeout anew at each step. What comes after a change still shares one timeout, since it finishes by itself.

**Tests.** `AnnouncedCopiesTest`, `JobStartTest`, `LongJoinTest`, and three cases of `SwapsTest`.
