# Without controllers, most searches were refused on idle machines

**Fixed. Found by** a tester, a model. The case has this file's name.

**How it showed.** Links to three data nodes took 7 ms each way, and two of three controllers were paused. Of 500 searches a second, 35% and 21% were good in two runs, and the rest were refused or partial. Writes were refused too. On the 27 machines, 26% were good. No answer was wrong.

**Cause.** Without the controllers' marks, a replica proves itself fresh by asking a peer, and four things added up.

1. The wait for that proof counted as a queue. `QueryWindow` then shrank at every turn, though refusing does not shorten a proof. Puts were shed with the searches.
2. Every round and every hedge waited for a new pull, though the replica had mostly pulled since the query arrived.
3. Every batch first waited 25 to 75 ms for controllers that were away.
4. A node started each copyset's part as it was proved, so one job became three.

**Fix.** [One proof for a query](../one-proof-for-a-query.md) has the design and its figures. The case now has 100% good, at a median of 76 ms against 61 with the controllers. The way to a distant leaf fed the window in the same way, and no longer does. No put is shed for the sake of searches while the controllers are away.

**Tests.** `WithoutControllersTest`, `PutsWithoutControllersTest`, `DistantNodesTest`, `PeerProofTest`, `EvidenceReaderTest`, and five mutants of the new rule of freshness.

**Cost.** Only without marks. On the 27 machines the median rose from 80 to 120 ms, a coordinator's loop from about 0.52 of a core to 0.61, and a replica's from 0.37 to 0.46.
