# A restarted controller votes as if it remembered

## The problem

Raft assumes that a disk never goes back. If A and C commit a mark, and A returns on an old disk, A
can elect B, which never saw the mark, and a stale replica then proves itself fresh. But a cluster
must also start cold, when every controller has just restarted.

## Options

These were decided by argument. Only the last was built.

| option | against it |
| --- | --- |
| Ratis's own guard, which ignores the vote of an empty log | It misses an old disk, and one that was wiped and has copied a little. It also keeps two wiped controllers from electing the intact third. |
| No vote until a leader has caught it up | After a cold start there is no leader. |
| No vote while behind what a node remembers | A controller that merely lagged cannot elect the one that has everything, so a cold start can deadlock. |
| Remove it from the group and add it again | That needs a majority without it, and a way to know that the disk is old. |
| Take the highest term and log end that others know as a floor, and vote as if the disk held that | It needs their answers: see below. |

Whatever a controller promised, the one that it promised to knows. So with an answer from every other
controller the floor covers all that it forgot, and it can vote at once, for any log that reaches the
floor. The rule sits in our transport, in front of Ratis, which is unchanged.

## With a controller away

A whole disk cannot then be told from an old one. The first release let a disk that looked whole go on
after 2 s, with the nodes' memory as its only witness, so that a restart during another outage needed no
operator. That made promises 6 and 7 rest on a timer. Writing the test showed a second timer with the
same effect: an answer was forgotten 2 s after its giver fell silent, which lowered the floor below
entries known to exist. Both are gone. `ReadmissionTest` failed on each before the change.

Say A restarts, B is up and C is silent. B cannot tell "C died" from "C and A elected C and committed
without me, and then A's disk went back", even if B believes that it leads. So what else is proof?

| evidence | verdict |
| --- | --- |
| B leads, or has never restarted | No: see above. |
| Every live node's memory | No. C's own process may have acknowledged a write on a mark that only A and C stored. |
| Proofs between a shard's replicas | No. Their recovery rests on marks. |
| An answer that C gave since A's restart, though C has gone again | Proof. Kept, so B and C need not be up together. |
| Three admitted controllers of five | Proof: they include a second member of each majority that A was in. Kept. |
| C's empty replacement | Sound while only a minority of disks is lost, which the promises assume. `status` names it before the override, since it stops no node. |
| While C is away, A pledges to B to form no majority without B | Proof, but not built. If B then dies and C was only cut off, two healthy controllers are stuck, which Raft otherwise never is. |
| At a clean stop, A leaves its term and log end with B, for one use | Proof, and [built later](clean-stops.md). It helps in no crash or cold start. |

The cost: of three controllers, a restart while another is away, or a cold start with a machine gone,
now waits for an operator. Five controllers avoid the first.

## The override

After a loss, log indexes, views and boot numbers would be given out twice, and a stamp from a lost
view would beat later writes. A command to renumber them would leave a moment between the election
and its commit. Instead the override raises the term to the next multiple of 2^32, and the first
entry of that *era* lifts every view above all earlier ones. Nodes that had joined stop, because the
new ledger may not know their boot.

Removing the timer made the override endless, which `DisksTest` found: it stops a controller that had
joined, and that one then waited for the absent one. So an overridden controller now tells askers whom
the operator wrote off, until it hears from them. It keeps that in memory only. On disk, an old copy
could bring the operator's word back after the absent one had returned.

## Telling every node of an accepted loss

Each joined node exits when it hears of the override. In one run of `ControllersTest` on an overloaded machine, two of four never did. The logs show that a controller had exited, which left the other with no majority, and only a controller with a leader sends the news.
We infer that it led, and heard itself before its messages had left. Only the last option was built.

| option | against it |
| --- | --- |
| A controller with no leader tells nodes, from the era of its term | One that is cut off from the other controllers could make nodes restart again and again. |
| The leader tells its own node last | That node also hears through reads and commands, so each of those would need the rule. |
| A controller's node ignores all replies, and exits 2 s later | It is a timer, so a node that is cut off for longer still exits only after the controller's restart. Safety does not rest on it: meanwhile the node is like any that has not heard. |

## Details of the behaviour

The nodes may expose the loss of two controllers' disks: a running node remembers all that it was told, and a restarted one all but its last 2 s. Until the set is first changed, a node whose `controllers` names another exits. So does one if most of its controllers are of another cluster than its folder.
