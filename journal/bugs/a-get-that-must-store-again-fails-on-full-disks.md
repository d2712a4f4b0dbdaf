# A GET that must store a document again fails on full disks

**Found by** a tester, a model. A document was written with an external version. One replica restarted, another then stopped, and the disks of the two that run were down to their reserve.
A `GET` of it got 429.

**Cause.** The absent replica may hold a rival whose promise the restarted one has forgotten. So the `GET` stores the version again under a higher ballot, which takes the room of a put.
With room that succeeds, once for each document, and changes neither its source nor its `_seq_no`. Answering without it gives wrong answers (the mutant `get-ignores-rivals`).

**Fix.** A replica that has restarted takes both peers' open promises, and then their changes (`PromiseBriefing`). It then knows of every rival that can still win, and nothing is stored again. That covers a rolling restart.

If the restart comes while the other replica is away already, the third [has decided](../conditional-writes.md#deciding-in-the-background) all but the last few seconds' versions. If both restart, they [recall that from their logs](../decisions-outlast-a-restart.md).

Later versions, and those written while the first is away, are known to be decided by [their coordinator's word](../acknowledgement-notices.md). One replica that has not restarted is enough.

**Still open** for those later versions if both running replicas have restarted since, or some 250,000 more writes have reached the node. So it is for an id that has a promise whose write never came, and for any version if both restarted and one of them on a damaged log.
It needs a log record that raises a ballot and has no body: the reserve is kept for deletes and takedowns.

| weighed, and not built | against it |
| --- | --- |
| That record | The store would have to change a row's version without indexing it again, and peers would have to fetch it as a change of its own. |
| More of the reserve | These stores may already use as much of it as puts under way. A walk over all documents would use up any share. |

**Tests.** `BallotRulesTest.aGetNeedsNoRoomWhileOneReplicaIsDownAndAnotherHasRestarted` and the five after it, of which the last is expected to fail.
