# A restarted controller votes as if it remembered

## The problem

Raft assumes that a disk never goes back. If A and C commit a mark, and A returns on an old disk, A
can elect B, which never saw the mark, and a stale replica then proves itself fresh. But a cluster
must also start cold with one machine gone, when every controller has just restarted.

## Options

These were decided by argument. Only the last was built.

| option | against it |
| --- | --- |
| Ratis's own guard, which ignores the vote of an empty log | It misses an old disk, and one that was wiped and has copied a little. It also keeps two wiped controllers from electing the intact third. |
| No vote until a leader has caught it up | After a cold start there is no leader. |
| No vote while behind what a node remembers | A controller that merely lagged cannot elect the one that has everything, so a cold start with a machine gone deadlocks. |
| Remove it from the group and add it again | That needs a majority without it, and a way to know that the disk is old. |
| Take the highest term and log end that others know as a floor, and vote as if the disk held that | The gap below. |

Whatever a controller promised, the one that it promised to knows. So with an answer from every other
controller the floor covers all that it forgot, and it can vote at once, for any log that reaches the
floor. The rule sits in our transport, in front of Ratis, which is unchanged.

## The gap

With a controller away, a whole disk cannot be told from an old one. Waiting would make a restart
during any other outage need an operator. So a disk that looks whole goes on after 2 s, with the
nodes' memory as its only witness. That memory is good evidence, since whoever gave a command learns
its position, but it is not proof. An empty disk is known to have lost something, so it waits.

## The override

After a loss, log indexes, views and boot numbers would be given out twice, and a stamp from a lost
view would beat later writes. A command to renumber them would leave a moment between the election
and its commit. Instead the override raises the term to the next multiple of 2^32, and the first
entry of that *era* lifts every view above all earlier ones. Nodes that had joined stop, because the
new ledger may not know their boot.
