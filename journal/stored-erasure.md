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

**What still goes back to null.** A join, until the newcomer has erased, since it may really have the text. To spare a join that for ids which the newcomer never had takes three things. All its replicas must be heard, since a put that got a 500 may be on one. It must have no former holder. And no put may land between that look and the takedown, which then hides the evidence. `JoinGate` looks only after a put is stored, so the last would need puts to be held back throughout the join. We kept a null that is true over a time that could be false.

**A wrong guess.** We first counted every unpurged shard that no `Remains` name. An unrelated index that was deleted after the closing would then have reopened receipts at a damaged start.

## A member that is deleted

A newcomer that was deleted before it had erased left nothing behind to move the time on.

| option | why not, or why |
| --- | --- |
| Keep in the catalog when each deleted member was purged | It needs a clock in the controllers' commands, and a list for each lineage that can never be shortened without moving the times of receipts that are right. |
| Keep the member until it has erased | A deletion would free its disk up to an hour late. |
| Mark the closed receipt, and date it at the next read | Reads would write, and two could give different times. |
| **Reopen the stored receipt** | Chosen. Erasure, the sweep and the lists need nothing new. |

Only a higher external version replaces a receipt, and any above 0 meant closed. Now an odd one is closed and an even one open. Every release has stored only 0 and 1, so their files read as before.
