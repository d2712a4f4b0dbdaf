# A scroll was called lost when its keepers could not read

**Found by** a tester, a model, as a lead with no case.

**How it showed.** Read errors on all three keepers gave 404, so a client gave its export up, though the list was still there.

**Cause.** A keeper had one reply for a file that it lacks and for one that it failed to read.

**Fix.** It does not reply for a file that it has and cannot read. The coordinator asks again, and at the deadline gives 503. A damaged file still counts as lost.

**Test.** `SharedScrollListsTest.aListThatNoKeeperCanReadForNowIsNotLost`.
