# The retry of a bulk's refused put undid its delete

**Found by** a tester, a model. On nearly full disks a bulk had a put with an external version, and then a plain delete of that id. They got 429 and 200. Stock helpers send again only what got 429, so the document came back.

**Cause.** Writes of one id run one after another, and each began whatever had become of the one before. Only runs of plain writes were safe, since they are stored as one. The gate of a restore had the same fault: it refused a plain put with 503, and let a later delete with a version pass.

**Fix.** Once a write fails for the moment (429, 503 or 500), the later puts and deletes of its id in that call are refused untried. They get the same reason, because some clients resend only 429 and would otherwise resend half of the run. After a 500 they get 429, since they are known not to be stored. A 409 or a 410 is final, and holds nothing back. A takedown still runs: no retry can undo it.

**Not chosen.** Doing this in the bulk's route, which would need a round of calls for each repeat of an id. The coordinator has the chain of each id already.

**Cost.** On a full disk, a delete that follows a versioned put of its id in one bulk waits for room with that put. Sent alone, it still works.

**Tests.** `WritesTest.onlyATakedownPassesAWriteOfItsIdThatWasRefusedForTheMoment` and `everyLaterWriteOfAnIdIsRefusedForTheSameReason`, and `RestoreGateTest.onlyATakedownPassesARefusedWriteOfItsId`.
