# Finding protocol bugs with a simulation

## The problem

The protocol's failures need four to six things to happen in order: a replica lags, a write is
marked, a holder's disk goes back, a move begins. Tests on real processes try a few hundred such
orders an hour. The design had been checked only as a model of one shard, and the code departs from
that model: groups of shards, one log for all, file copies, a planner.

## Decisions

**Run the real cores, and fake only what is under them.** The alternative was a second model, which
is quicker and proves nothing about the code. Most of the bugs below are in parts that no model of
the design would have had. Raft is the exception: Ratis owns its threads and clocks, so one correct
log stands in for it, and Ratis has its own fault test.

**Use the cluster's versions as a witness, and don't search for a linearization.** A search over
histories is exponential in the writes with unknown outcome, and here those are common. It also
fails long after the cause. Instead the oracle takes the order that the versions give, and checks
that it agrees with real time and that every answer agrees with it. A wrong version cannot hide a
bug that way, and the run stops at the step that broke the promise.

**Ask every replica for a proof, and look in its store.** Routing avoids marked replicas, so a
workload of real searches seldom tests a proof. `ONLY_FRESH_REPLICAS_ANSWER` is what catches
25 of the 47 patches that seeds catch.

**Give all documents one length.** Then the ranking of a one-word search does not depend on
statistics, and the oracle can check an exact top k while writes are in flight. Scores are checked
elsewhere, against brute force.

**Measure the simulation by the rules that it misses.** The first generator drew independent faults
with one duration for all, and its first 30,000 seeds found no wrong answer. That looked like good
news, until 6 of 44 patches that each removed a safety rule also passed 10,000 seeds.

| Rule removed | Seeds to catch it, first generator | With lasting cuts, stale views and audits |
| --- | --- | --- |
| A newcomer counts once two old members know its view | none in 10,000 | 3,205 |
| A newcomer reaches the marks of both sources | none in 10,000 | 19,704 |
| A replica checks the view again before it confirms | none in 10,000 | 16,485 |
| A former member gives no proof | 6,094 | 75 |
| The log is cut back after a failed sync | 3,572 | none in 30,000 |
| A newcomer inherits its seat's marks | none in 10,000 | none in 30,000 |
| A late report clears no mark | none in 10,000 | none in 30,000 |

What helped was letting each kind of fault have its own duration, so that nodes come back quickly
into a network that stays broken, and a fault that only keeps a node from the controllers' news.
The three changes went in together, so the table does not tell them apart.

The failed sync is invisible to clients, because recovery makes up for one short log. It got a check
of its own (`CONFIRMED_MEANS_DURABLE`), which then caught it in 1,228 seeds.

The sixth survivor was a bad patch. It let the controllers take a mark from an old view, but the
coordinator also drops that view's replies by itself. With both guards removed it fell in 1,904.

**Add wide seeds, and leave the small ones alone.** Searches guess a floor only over 60 nodes or more,
and with 12 ids hardly any list is cut. So no seed ran that code. A wide seed costs about 60 times as
much as a small one, and its faults seldom meet on one shard, so it is a scale of its own and not a
share of every run. Three patches that pass 100,000 small seeds fall to 3, 3 and 170 wide ones. A
fourth, which trusts the floor of a part that was lost, passes 1,000 and falls only to its script.

## What did not work

Two of the design's rules are still out of the generator's reach, and only their scripts catch them.

- *A newcomer inherits its seat's marks.* It matters only if a write lands between the newcomer's
  copy and its taking the seat, one holder's disk then goes back unnoticed, and the other holder is
  out of reach.
- *A late report clears no mark.* It matters only if a mark of the new view names the very position
  that the old report reached, so a GET must settle a stranded write with no other write between.

Replaying old messages, bursts of faults, aiming faults at the holders of marks, and cutting
replicas off from exactly the peers that are up to date were all added for these two. None caught
them. They stay, as they are cheap and within the promises.

Three more patches outlast 91,666 seeds and fall only to their scripts. Two undo fixes of bugs that
took hundreds of thousands of seeds to find. The third lets a second move start early: the first
generator caught it in 345 seeds, before moves learnt to wait for incomplete members.

The rules on the fence, on the disk's reserve and on restores also fall only to scripts. A seed's full
disk ends before service is demanded, and no seed restores. One patch, which counts old damage to a
log at every start, passed every script as well: since the fence it costs only needless comparisons.
It got a test of its own.

Four patches at first seemed to be caught by one and the same seed. That seed failed without any
patch: it was a new bug. `mutate` now checks for that.

## Bugs found

| Kind | What happened | Cause |
| --- | --- | --- |
| Lost write | One old disk and one move lost an acknowledged write. | Recovery assumed that if the witness's disk is old, its own is sound. A newcomer has no copy of its own. |
| Stale replica | After one old disk and one move, a replica served without an acknowledged write. Once in a million seeds. | It judged copies of its peers by their present marks, and one had caught up and cleared its mark since it was copied. |
| Stale replica | The same outcome, once in the next million. | A paged scan of a former member outlived its drop of the shard, which ends no view. The copier took the empty last page for the end, and adopted the first page's cursors. |
| Stale replica | The same, once in the third million. | A flipped bit cut off the log's record that a corrupt shard had been emptied, and the older cursors vouched for the empty shard. |
| Livelock | A replica copied from a rebuilt peer for ever. | A page of the peer's log ended before the record of the rebuild, and named a version that was gone. |
| Hang | A node never finished replaying its log. | The sync at start failed and shortened a file whose length had been listed before. |
| Stuck shard | With one disk lost, only an override could go on. | A move unseated a serving member while another was incomplete, and a move back discounted the former member's good copy. |
| Stuck repair | The fix for that made a move wait for a dead member, and the repair for the move. | The planner did not cancel such a move. |
| Stuck repair | A dead node's replicas were never rebuilt. | Its two unfinished handovers used up its peers' allowance of moves. |
| Leftover text | A node kept a shard that it had been told to drop. | A file copy finished after the drop. |
| Leftover text | The same. | A file copy finished after the shard was found corrupt, so the node did not count it among those to drop. |
| Stuck shard | With one replica lost, only an override could go on. | Another took old damage in its log, or zeros from a power cut, for a loss of its own. |
| Replicas differ | A write that got 504 stayed on one replica for good. | The replay put it back into a shard that had been rebuilt since, behind the place from which the peers followed. |
| Stopped node | A node refused its own cluster. | A controller that knew of no cluster yet turned it away. |
| Late answer | A search ended up to 2 ms after its deadline. | A round begun with less than a tick left ended at the next tick. |
| Partial answer | One restarted node cost five shards of six. | Its request was lost, it answered pings, and with under a quarter of the shards back nothing counted as late. |
| Partial answer | The same, with a node whose searches were stuck. | The same rule, though the node did have the request. |

Brute force found one more, in Lucene: with must clauses and a minimum of should clauses, a score's
last bit depends on which terms a segment lacks. Two replicas could have ordered a tie differently.

Each of three runs of a million seeds found one stale replica, at `afebfa6`, `68c92af` and
`07b7854`. All three bugs were in when a node may trust a cursor. The last appeared when a small
change to the code reshuffled seeds that had passed twice. So one clean million bounds little: bugs
of this kind show up about once in a million seeds, and more may be left.

At `529e9b9`, four million seeds had no wrong answer, and three stuck shards of one cause.
[damaged-logs.md](damaged-logs.md) has that. With it fixed, a million seeds at `682b779` had no
failure, nor had 300,000 others and 6,000 wide ones at `ebda108`.
[The record](runs/simulation.md#results) has a later run.

## Where the harness was wrong

- It demanded full service while a follower could take only one id a round trip, or remember one
  write. No replica can follow a stream of writes like that. Seeds that demand service now use the
  default page and history, and the others still use the tiny ones.
- It gave puts 1.8 s to be served after a disk had room again, and the disk is measured every 2 s.
  Only seeds that filled a disk now get that period on top.
- It killed a node for good while the only spare was still draining, or while a member that had
  never held a copy was being replaced, or while it demanded full service with another node stalled.
- Its stand-in for Raft kept a leader whose thread stood still for seconds. Ratis hears its
  followers through that thread, and would step down.
- It took a forwarded copy of an old boot request for a new start.
- Its power cuts only shortened files, and never left zeros in them.
- An error such as a missing class ended its thread, and the run passed with fewer seeds.
