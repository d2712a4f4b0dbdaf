# Abandoned reindexes outlast a long cut and undo later redactions

**Found by** an outside tester, a model. Four reindexes ran on a coordinator that was cut off for 50 s. Two then went on, and replaced redactions made 48 s into the cut. Case: `abandoned-reindexes-outlast-a-long-cut-and-undo-later-redactions`.

**Cause.** A wait in a `PageRoom` counted against no patience. So the jobs spent their 20 s one after another.

**Fix.** A room notes when a page was last done. The part of a wait that came after that is taken from the batch's patience, in the rooms of ids and of sources alike. Counting the whole wait would end healthy jobs on a busy node. Taking a read for progress would keep the bug where only the target is out of reach.

**Cost.** A job that waits for 20 s behind one whose shard is away now ends with it, though its own shards may be well.

**Test.** `QueuedJobsTest`.
