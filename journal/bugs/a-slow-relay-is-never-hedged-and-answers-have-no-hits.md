# A relay on a slow link was never hedged or avoided

**Found by** the service tester, a model. With one of three relays 100 ms away, 2% of the answers covered no shard.

**Cause.** A relay's attempt was never overdue, since it hedges for itself. Only silence moved its work, and its late replies kept it from being
silent.

**Fix.** The answer to a probe names that probe, so an asker knows how far a peer trails (`ProbeLag`). A relay that trails by 20 ms, while a fellow
does not, has its attempts of over 38 ms hedged and is blamed as a leaf is. The message keeps its format, and the 0 that an older node sends answers
every probe.

Judging a relay by its answers alone was dropped: its scouts and the coordinator's would together quadruple a costly query. So a relay whose link to
the coordinator is sound, and whose links to all its leaves are slow, is still not hedged.

**Cost.** A small record for each probe.

**Test.** `SlowReplicaTest.aRelayOnASlowLinkIsHedged`, in simulated time.

**Since then.** A relay with slow links to its leaves [is hedged too](a-relay-with-slow-links-to-its-leaves-is-not-hedged.md).
