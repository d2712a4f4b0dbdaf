# Rewriting the same ids while another index changed ran every replica out of heap

**Fixed. Found by** a tester, a model. The case is `rewriting-the-same-ids-while-another-index-changes-runs-every-replica-out-of-heap`.

**How it showed.** 60,000 documents with long ids and routings were put again and again, while another index gained a field every 1.5 s. All three nodes filled their heaps.

**Cause.** For 5 s after a new view every write's claim was kept, up to 16 for each of 65,536 ids, and none expired.

**Fix.** Claims are bounded at 32 MB, those that have ended go first, and they expire after two minutes. At first all did. The simulation then had one replica's clock jump, and two puts said `created` (seed 716 of `SMALL`). So a claim whose write has not come also waits for another write of its id, or another view. A routed index makes none. The intake, the lookups, the store's buffer and the coordinator now count a routing's bytes too.

**Test.** `ExistenceClaimsTest`.

**Cost.** A write that is held up for over two minutes may not be able to tell what it replaced.
