# Telling an old disk

## The problem

A node that starts cannot know whether its disk is the one that it left. A restored snapshot, a lost
write cache and a damaged log all look like a node that stopped a little earlier. If it then votes, two
replicas that both lack a takedown can outvote the one that has it.

## Options

| option | catches | cost |
| --- | --- | --- |
| Trust the disk, as Raft does. | nothing | none |
| Record every acknowledged position at the controllers. | every old disk | A Raft commit for every write. |
| Never trust it: copy from both peers. | two bad disks of three | With one machine gone, a restart or a cold start never ends. |
| **Copy from one witness, and use the marks.** | one bad disk | One exchange with a peer. |
| **And report the log's end every 2 s.** | any number that went back further than that | A commit every 2 s for each busy node. |

The last two are used together. Marks are what make one witness enough: the controllers know exactly what
the witness may be missing, and in which logs. [../docs/promises.md](../docs/promises.md) lists what
remains: two losses at once, one of them within the last report.

## Where the code departs from the first design, and why that is safe

**Groups, not shards.** Views, marks and cursors are kept for sets of shards, so a node with 500 replicas
has one or two of each. A mark still names its exact shards. Its positions are the maximum over them,
which can only make a replica catch up further than it must.

**Cursors are inherited.** A replica that has taken all that a peer held takes over the peer's cursors
too, the one on the peer's own log among them. "The witness had caught up" and "my own log reaches the
mark" then become one test, and marks need no rewriting when a member is replaced. A node vouches for a
position of its own only after its *recovered* record.

**Cursors are not synced before they count.** A cursor says that changes are durable, and they are. If a
crash loses the cursor, the replica earns it again.

**Two kinds of position.** An unrecovered peer's positions must not count for marks, yet a copy from it
must be able to go on from where it stopped. So a *place* in a log is kept apart from a *cursor*.

**The log before the index.** Applying a change during its fsync would save a millisecond. But a version
that all three replicas report counts as settled, so none may show what it could still lose.

**Views come from the controllers alone.** A message of a newer view makes the receiver ask them. If they
are down it declines, which costs nothing that could have worked: a new view means a member that does
not serve yet, and writes then need marks.

**A move has two phases.** The target copies before it takes the seat, so the shard has three serving
replicas for all but a moment.

## What the simulation found

The first 30,000 seeds broke no promise. These came later, or were stalls.

| fault | cause | cure |
| --- | --- | --- |
| An acknowledged write was lost, with one old disk and a move. | "If my witness's disk is old, mine is sound" is false for a newcomer, which has none. | It copies from two old members, and must reach the marks of both. |
| A serving replica lacked an acknowledged write, once in a million seeds. | Having copied both peers, a replica looked at the marks as they then stood. A peer had cleared its own since it was copied. | Every mark is taken from before the copy. |
| A shard stuck after one lost disk. | A move unseated a good replica while another was incomplete. | The move waits. |
| The same, another way. | A member that a move had brought back forgot its cursors when it restarted. | Only a disk known to be old forgets them. |
| A follower asked for ever for a version that its peer had lost. | The log showed a rebuild only to the page that reached it. | Any later rebuild sends the follower to compare. |
| Comparing never ended. | The peer's log moved on during each comparison, and only following counted. | A comparison counts by itself. |
| A start hung. | A failed fsync shortened the log after its length had been read. | A short read ends the segment. |
| A cancelled move left its copy behind. | The files arrived after the shard had been dropped. | The drop waits. |
