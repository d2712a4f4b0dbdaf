# One slow copyset, or a restart, made an idle cluster refuse searches

**Found by** testers, models, and reproduced in simulation by the fixer of hedging, a model.

| fault | refused, in simulation |
| --- | --- |
| One of two copysets is 140 ms late, at 600 searches a second | 1,206 in 3 s |
| It is stuck, until that is noticed | 83 to 133 |
| The only copyset is stuck, at 300 a second | 394 in 3 s |
| Every replica is catching up, as after a restart, at 1,000 a second | 1,648 in 2 s |

**Cause.** Any wait at all replicas of a copyset counted as a queue, unless [nothing had come for 300 ms](one-stalled-copyset-makes-an-idle-cluster-refuse-most-searches.md).
And the window grew only with answers, which were what was late.

**Fix.** A leaf's answer to a probe says how long its oldest job had waited when the leaf last did any work. If that and the probe's round trip explain under half of a wait, the wait is no queue, and the copyset is *held up*.
Relays pass that on. While a copyset is held up and no other has lately had a queue, the window grows without answers, by its own size in 125 ms, and a search that runs out of time does not narrow it.

**Wrong guesses.** The first window grew at once. At ten times goodput with a slow copyset behind relays, it served 83 a second where 889 had been.
Growing at the pace of recent answers refused much of a load that began during the fault. Letting late searches narrow it once some were refused kept it narrow for good.
Waits of under 38 ms were at first still counted as queues, which stopped the growth while replicas were catching up.

**Cost.** In overload while a copyset is 120 ms late, 6 to 17% of the admitted searches were partial, against 2 to 21% without the growth (one seed). With a stuck copyset or slow shards there was little change.

**What is left.** Cold nodes have less capacity. Three real nodes on four cores, offered 800 searches a second from the moment that their ports served, refused about 350 in the first second.
Offered the same once `GET /` had passed, they refused none in two restarts, and had no idle processor time.

**Tests.** `SlowReplicaGridTest.aSlowOrStuckCopysetRefusesNoSearchFromItsFirstMoment` and `AdmissionUnderFaultsTest`.
