# A put that got 500 during a rollover undoes a later delete

**Fixed. Found by** a tester, a model. The case has this file's name.

**How it showed.** A put through an alias was slow on its way to the replicas. The alias rolled over, the put got 500, and a delete through the alias was answered. The put then arrived in the former write index, and the alias showed it.

**Cause.** A coordinator sends a put again in each new view, and so also in the one in which [the replicas had been heard](a-put-from-before-a-rollover-shows-after-a-delete-through-the-alias.md).

**Fix.** A put from before a rollover may be sent at the rollover's own revision, and at no later one (`Operation.isBehindRollover`). `RolloverHearings` begins a later one after 300 ms, and only a hearing under that counts. A delete through the alias waits for it.

**Rejected.** Ending the put at the rollover itself would give 500 to the puts of every busy rollover, and a feed whose ids are generated would then store them twice. Sending it again only if a replica has confirmed it would need each interrupted round to wait for its replies.

**Tests.** `StrandedWritesTest.noPutThatGot500IsStoredAfterTheHearingOfARollover`, and the one after it.

**Cost.** A rollover takes 300 ms and one command more, and deletes through the alias wait that long. A put that has not finished by then gets 500.

**Limit.** Like the hearing, it needs an upgrade from 0.6 to have ended before the rollover. `UpgradingRolloverTest` shows that, and is expected to fail.
