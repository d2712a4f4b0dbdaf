# Rivals could keep two live replicas split between them

**Found by** `BallotRulesTest`, once [the beat](../beat.md) had replaced the coordinator's timer for writes. With one replica down, eight puts of one id with an external version all got 429 after 2 s.

**Cause.** A writer that had one replica's promise and the other's refusal waited for the third for up to 64 ms, and held its lease meanwhile. It then paused for half as long on average. So each replica was nearly always leased, and to different rivals. The old timer had sent a coordinator's rivals in one message, which hid that on the test's seed.

**Fix.** A writer that has sent nothing waits so long at one try in four, by chance. That still gets past a replica that keeps refusing and is quicker than the third.

**Test.** `BallotRulesTest.rivalsThatEachHoldOneOfTheTwoLiveReplicasDoNotBlockEachOtherForGood` runs 150 races.
