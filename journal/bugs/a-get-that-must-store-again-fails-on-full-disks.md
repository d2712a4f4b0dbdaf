# A GET that must store a document again fails on full disks

**Open. Found by** a tester, a model. A document was written with an external version. One replica restarted, another then stopped, and the disks of the two that run were down to their reserve.
A `GET` of it got 429. Updated and created documents fare the same.

**Cause.** The absent replica may hold a rival whose promise the restarted one has forgotten. So the `GET` stores the version again under a higher ballot, which takes the room of a put.
With room that succeeds, once for each document, and changes neither its source nor its `_seq_no`.

**Why it is not fixed.** Answering without it gives wrong answers (the mutant `get-ignores-rivals`), and the reserve is kept for deletes and takedowns.
It needs durable promises, or a log record that raises a ballot and has no body.

**Test.** `BallotRulesTest.aGetNeedsNoRoomWhileOneReplicaIsDownAndAnotherHasRestarted`, which is expected to fail.
