# A closed receipt names the shards that it speaks for

**The problem.** `erased` was worked out anew at each read, since an index that joins a lineage later may have the text. A deleted index cannot be asked, so its deletion made every receipt null until all its holders had purged it. So did a start on a damaged log, and any member that did not answer.

| option | why not, or why |
| --- | --- |
| Believe any stored `erased` | False once an index with the text has joined. |
| Compare the receipt's stamp with the lineage's last join | A stamp bounds from above when its write began, and this needs a bound from below. The catalog would need a new field. |
| A record for each lineage of what each member has cleared | It grows with the takedowns, so it cannot be at the controllers. Anywhere else it is a second replicated store. |
| **Write into the receipt the shards of the members that were clean** | Chosen. No shard's number is used twice, so the note stays true, and is replicated with the receipt. |

A receipt is shown as it is if it names every member, and every deleted member that has not been purged yet. Otherwise the members are asked as before. When a new member closes its receipt, the others' are written again, with the later time and a higher external version.

A shard that was purged once, and is suspected only because a node started on an old or damaged disk, reopens nothing: that disk is a copy, which erasure does not cover. The catalog's `Remains` tell the two apart. If those may have overflowed, every suspect counts.

A lineage whose one index has never changed writes no note.

**What still goes back to null.** A join, until the newcomer has erased, since it may really have the text. And receipts that 0.6 closed, which have no note, behave as they did there. To spare a join that of ids which the newcomer never had was not built: a put that got a 500 may be on one replica, where a majority's read does not see it.

**A wrong guess.** We first counted every unpurged shard that no `Remains` name. An unrelated index that was deleted after the closing would then have reopened receipts at a damaged start.
