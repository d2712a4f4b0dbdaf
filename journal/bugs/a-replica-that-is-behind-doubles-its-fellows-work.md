# A replica that is behind doubles its fellow's work

**Found by** the benchmark, under a disk that did 20 operations a second. 99.17% of searches were good over 27 s, and thousands of shards were unproven.

**Cause.** The slow replica stayed marked and declined every search, but looked idle. When a second replica paused, askers hedged the third's work and sent it there again, and admission saw no queue.

**Fix.** A marked replica that has lately declined counts as no fellow. A survivor that is too weak by itself [still costs searches](pauses-cost-searches-near-the-peak.md). [The journal](../standing-in.md) has the figures.

**Tests.** `MarkedReplicaTest`, and the slow disk and the cut in `PeakTest`.

**Cost.** A marked replica that has not declined is asked sooner, and each such search makes it ask a peer.
