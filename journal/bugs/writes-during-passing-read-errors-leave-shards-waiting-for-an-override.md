# Writes during passing read errors left shards waiting for an override

Case: `writes-during-passing-read-errors-leave-shards-waiting-for-an-override`, by the core tester, a model, from two recorded runs under load.

**How it showed.** All three nodes failed to read a segment for 45 s. Meanwhile a put got 500, and a takedown missed one replica.
Every node salvaged every version afterwards, yet the takedown's shard stayed red until `override trust`.

**Cause.** The put was in the log but could not be indexed, so the log's searchable end stood still. The takedown overtook it, and its mark named a position beyond that end.
[A lost copy](a-minute-of-read-errors-leaves-every-shard-waiting-for-an-override.md) remembered its own log only up to the searchable end, so no replica could meet the mark.

**Fix.** It remembers the durable end. That is true by the time it counts: a lost copy goes on taking the log's changes, and is held again only after a later frame has been indexed.

**Cost.** None.

**Tests.** `PassingDamageTest.aTakedownThatOvertookAStuckPutKeepsNoShardWaiting` and `norDoesItIfAllRestartMeanwhile`. The simulation's store never regains a copy, so its seeds do not reach this rule.
