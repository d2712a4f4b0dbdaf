# Failed fsyncs made every controller discard its log

Cases: `some-failed-fsyncs-make-every-controller-discard-its-log`, found by the tester of leads, and
`flaky-fsyncs-make-every-controller-discard-its-log`, found by the reviewer of the design. Both are models.

**How it showed.** While some fsyncs failed, all three controllers moved sound logs aside, and then
replaced the kept copy with an empty log. The cluster stayed red for good.

**Cause.** `Session.open` took any failure for damage, unless its message was one of three or a probe
write failed too. `LogFolder.setAside` first deleted what it had kept before. Ratis's source showed a
second way: we ran it with `WARN_AND_RETURN`, under which one failed *read* cuts or deletes a segment.
It also takes a failed read of the snapshots' folder for the lack of a snapshot.

**Fix.** `StoredLog` reads every file whole and judges the bytes before Ratis starts, and Ratis now
throws on anything wrong. An error ends the attempt and gives up nothing. Damaged files are kept in a
new numbered folder, and older such folders go only once the controller has caught up. A log that stays
unreadable is set aside only while enough others have theirs open, so a bad sector still heals. No
English message is matched any more. Each opening writes the open segment and the snapshot anew, since
after a failed fsync Linux reports the next one as a success without writing.

We first meant to classify Ratis's exceptions. It throws a plain `IOException` both for a failed read
and for stray bytes, so `SegmentFile` parses its framing instead.

**What the sweep found in the first version of the fix.**

- A failed write of `raft-meta` before any vote was kept left an empty file, and a log that never opened
  again. The term of the log's last entry now stands in.
- A leader's failed write closes the log under Ratis's own leader thread, which then throws. In a node
  that stopped the process. Such a thread now only has the log opened again.

By reading, a controller that restarted after `accept-loss`, with a snapshot from before it, also set a
sound log aside. It now takes its era from the end of its log. That has no test of its own.

**Cost.** An opening reads the log twice, and rewrites one segment and one snapshot.

**Tests.** `FaultSweepTest` fails the nth read, write, fsync (of folders too), rename and unlink, for
every n, once and for a spell, through a start, a new segment, a snapshot and a purge, on a controller with
no peer. That also covers the earlier untested fixes for folders' fsyncs, snapshots and digests in
[library-assumptions.md](../library-assumptions.md). It does not reach the receipt of another
controller's snapshot. `RecoveryTest.failedFsyncsOfEveryControllersLogCostNothing` and
`aLogThatStaysUnreadableIsFetchedAfreshOnceTheOthersHaveTheirs` run three controllers.
