# A costly query was hedged though no replica was slow

Case: a test that a fix broke. Found by the fixer of hedging, a model, and confirmed by the tester of the service fixes, a model.

**How it showed.** On six nodes a query that takes 200 ms everywhere was asked of up to four, where it had been asked of two.

**Cause.** [The fix for a slow rack](a-slow-rack-is-not-hedged-and-answers-have-no-hits.md) sends up to two scouts for a query that nothing has answered. From outside, a costly query and slow nodes look alike.

**Fix.** A leaf's answer to a probe names the jobs that have had a processor for over a third of their time, and those get no scout.
Nor does any job until a fellow has [shown itself quicker](two-slow-nodes-of-three-cost-the-first-searches.md), so nodes that are all slow are not hedged either.

Trials alone were considered, with no scout if the slow node passes one too. A node whose searches wait for its disk would pass, and never be hedged.

**Cost.** A search that runs for over a millisecond reads its thread's processor time once in each. Not timed. `ShardReply` has an added component.
A node that computes slowly, such as a cold one, is hedged only once another node has answered the query. A costly query that gets less than a third of a processor can still be doubled.

**Tests.** `RoutingTest.aQueryThatIsSlowEverywhereIsNotHedged`, unchanged, `aCostlyQueryIsNotHedgedThoughOtherReplicasAreIdle` and `aNodeWhoseRankingsWaitForItsDiskIsHedgedThoughItWouldPassATrial`.
`SearchLimitsTest.aLongSearchSaysThatItIsComputingBeforeItEnds` has the real index.
